package dev.tern.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

final class SimDiskTest {
  @Test
  void aPowerCutKeepsWhatWasSyncedAndMayLoseAnyOfTheRest() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 100; seed++) {
      SimDisk disk = new SimDisk();
      Path root = disk.mount();
      DurableFolders.sync(Files.writeString(root.resolve("kept"), "old"));
      Files.writeString(root.resolve("named"), "new");
      DurableFolders.sync(root);
      DurableFolders.sync(Files.writeString(root.resolve("filled"), "new"));

      disk.losePower(new SplittableRandom(seed));

      Path after = disk.mount();
      assertThat(Files.readString(after.resolve("kept"))).isEqualTo("old");
      outcomes.add("named " + Files.readString(after.resolve("named")).equals("new"));
      outcomes.add("filled " + Files.exists(after.resolve("filled")));
    }
    assertThat(outcomes)
        .containsExactly("filled false", "filled true", "named false", "named true");
  }

  @Test
  void aFullDiskTakesOnlyWritesThatNeedNoRoom() throws IOException {
    SimDisk disk = new SimDisk();
    Path file = Files.writeString(disk.mount().resolve("file"), "old");
    disk.setCondition(SimDisk.Condition.FULL);

    Files.writeString(file, "new", StandardOpenOption.WRITE);

    assertThat(Files.readString(file)).isEqualTo("new");
    assertThatIOException()
        .isThrownBy(() -> Files.writeString(file, "er", StandardOpenOption.APPEND));
    assertThatIOException().isThrownBy(() -> Files.createFile(file.resolveSibling("other")));
  }

  @Test
  void aProcessThatCrashedChangesNothingMore() throws IOException {
    SimDisk disk = new SimDisk();
    Path root = disk.mount();
    disk.crashAt(2, () -> {});

    Files.createFile(root.resolve("first"));
    assertThatIOException().isThrownBy(() -> Files.createFile(root.resolve("second")));
    assertThatIOException().isThrownBy(() -> Files.createFile(root.resolve("third")));

    assertThat(disk.files()).containsOnlyKeys("/first");
  }
}
