package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.ActorId;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An increment shares its base with earlier backups, and so any damage to it. */
final class DamagedBaseTest {
  @Test
  void noRestoreTakesItAndTheNextBackupDoesWithout(@TempDir Path root) throws IOException {
    Drill drill = new Drill(1, "tern", 0, "east");
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 10_000));
    BackupFolder first = drill.backUp(root.resolve("first"));
    BackupFolder second = new BackupFolder(root.resolve("second")).since(first);
    drill.await(drill.beginBackup(second));
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), "ana").shard();
    Path base = second.path().resolve(String.format(Locale.ROOT, "base-shard-%04d.gz", shard));
    byte[] bytes = Files.readAllBytes(base);
    bytes[bytes.length / 2] ^= 1;
    Files.write(base, bytes);

    BackupFolder third = new BackupFolder(root.resolve("third")).since(second);
    drill.await(drill.beginBackup(third));
    Drill next = new Drill(2, "tern-2", 1, "east");

    assertThatThrownBy(() -> next.restore("east", second))
        .hasMessageContaining(base + " is damaged");
    next.restore("east", third);
    assertThat(next.confirm("east", SingleProbeRef.Requests.look("ana"))).containsExactly(1L);
  }
}
