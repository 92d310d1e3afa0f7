package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.log.SegmentLog;
import dev.tern.store.raft.group.scrub.ParityFile;
import dev.tern.store.raft.group.scrub.ReadPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The store's files, when the disk answers a read with an error. */
final class UnreadableSectorTest {
  private final SimDisk disk = new SimDisk();
  private final Path root = disk.mount();
  private final List<LogPosition> losses = new ArrayList<>();

  @Test
  void aLogWhoseEndCannotBeReadIsSetAsideAndNotTakenForATornWrite() throws IOException {
    try (SegmentLog log = openLog()) {
      for (int index = 1; index <= 10; index++) {
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, 3));
        entry.setData(ByteBuffer.wrap(new byte[1000]));
        assertThat(log.appendEntry(entry)).isTrue();
      }
    }
    String segment =
        disk.files().keySet().stream().filter(it -> it.endsWith(".log")).findFirst().orElseThrow();
    byte[] whole = disk.files().get(segment).clone();
    disk.spoilSector(segment, 9_000);

    try (SegmentLog log = openLog()) {
      assertThat(log.last()).isEqualTo(new LogPosition(3, 8));
    }

    assertThat(losses).singleElement().matches(lost -> lost.reaches(new LogPosition(3, 9)));
    assertThat(disk.files().get(segment.replace("/log/", "/aside/"))).isEqualTo(whole);
  }

  @Test
  void parityRebuildsABlockThatCannotBeRead() throws IOException {
    byte[] sound = new byte[50_000];
    new Random(1).nextBytes(sound);
    Path file = Files.write(root.resolve("table"), sound);
    ParityFile parity = new ParityFile(root.resolve("parity"));
    int checksum = parity.write(file, ReadPacer.FULL_SPEED);
    disk.spoilSector("/table", 20_000);

    assertThat(parity.check(file, checksum, ReadPacer.FULL_SPEED))
        .isEqualTo(ParityFile.Finding.REPAIRED);

    assertThat(Files.readAllBytes(file)).isEqualTo(sound);
  }

  private SegmentLog openLog() throws IOException {
    return new SegmentLog(
        root.resolve("log"),
        LogPosition.NONE,
        1 << 16,
        Runnable::run,
        lost -> {
          losses.add(lost);
          return DurableFolders.create(root.resolve("aside"));
        },
        failure -> {
          throw new AssertionError(failure);
        });
  }
}
