package dev.tern.store.raft.group.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.core.Check;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.scrub.ReadPacer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentLogTest {
  private static final int BODY_BYTES = 59;
  private static final int FRAME_BYTES = LogFrame.BATCH_HEADER_BYTES + BODY_BYTES;

  @TempDir Path root;
  private final List<LogPosition> losses = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();

  @Test
  void agreesWithAListThroughAppendsTruncationsResetsAndRestarts() throws IOException {
    Random random = new Random(1);
    List<Long> terms = new ArrayList<>(List.of(0L));
    long term = 1;
    int snapshot = 0;
    SegmentLog log = open(LogPosition.NONE);
    for (int step = 0; step < 600; step++) {
      int last = terms.size() - 1;
      switch (random.nextInt(12)) {
        case 0 -> {
          int kept = random.nextInt(snapshot, last + 1);
          log.truncateSuffix(kept);
          terms.subList(kept + 1, last + 1).clear();
          term++;
        }
        case 1 -> {
          snapshot = random.nextInt(snapshot, last + 1);
          log.truncatePrefix(snapshot + 1);
        }
        case 2 -> {
          log.close();
          log = open(new LogPosition(terms.get(snapshot), snapshot));
        }
        case 3 -> {
          terms.addAll(List.of(term, term, term));
          snapshot = last + 3;
          log.reset(snapshot + 1);
        }
        default -> {
          int count = random.nextInt(1, 8);
          append(log, term, last + 1, last + count);
          terms.addAll(Collections.nCopies(count, term));
        }
      }
      assertThat(log.getLastLogIndex()).isEqualTo(terms.size() - 1);
      for (int index = snapshot + 1; index < terms.size(); index++) {
        assertThat(log.getEntry(index)).isEqualTo(entry(terms.get(index), index));
      }
    }
    log.close();
    assertThat(losses).isEmpty();
    assertThat(failures).isEmpty();
  }

  @Test
  void aRecycledFileDoesNotBringItsOldEntriesBack() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      for (long index = 1; index <= 95; index++) {
        append(log, 1, index, index);
        log.truncatePrefix(index - 20);
      }
      assertThat(DurableFolders.list(root.resolve("log"))).hasSizeLessThan(7);
    }
    try (SegmentLog log = open(new LogPosition(1, 80))) {
      assertThat(log.last()).isEqualTo(new LogPosition(1, 95));
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void aTornLastBatchIsDroppedQuietlyAndItsRemainsNeverReturn() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 2);
      append(log, 1, 3, 6);
    }
    flip(0, 2 * FRAME_BYTES + 40);
    try (SegmentLog log = open(LogPosition.NONE)) {
      assertThat(log.last()).isEqualTo(new LogPosition(1, 2));
      append(log, 2, 3, 3);
    }
    try (SegmentLog log = open(LogPosition.NONE)) {
      assertThat(log.last()).isEqualTo(new LogPosition(2, 3));
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void aFlipAnywhereInAFrameCutsTheLogThereAndReportsHowFarItWent() throws IOException {
    for (int offset = 0; offset < FRAME_BYTES; offset += 3) {
      DurableFolders.delete(root.resolve("log"));
      fill(offset % 2 == 0 ? 8 : 25);
      flip(0, 4 * FRAME_BYTES + offset);
      try (SegmentLog log = open(LogPosition.NONE)) {
        assertThat(log.last()).isEqualTo(new LogPosition(1, 4));
      }
      assertThat(losses.removeLast()).isEqualTo(new LogPosition(1, offset % 2 == 0 ? 8 : 25));
    }
  }

  @Test
  void damageThatTheSnapshotCoversCostsNothing() throws IOException {
    fill(25);
    flip(0, 150);
    try (SegmentLog log = open(new LogPosition(1, 12))) {
      assertThat(log.getFirstLogIndex()).isEqualTo(11);
      assertThat(log.last()).isEqualTo(new LogPosition(1, 25));
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void aLogThatDisagreesWithTheSnapshotIsDropped() throws IOException {
    fill(25);
    try (SegmentLog log = open(new LogPosition(2, 12))) {
      assertThat(log.getFirstLogIndex()).isEqualTo(13);
      assertThat(log.getLastLogIndex()).isEqualTo(12);
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void anEntryDamagedWhileTheLogIsOpenIsNotServed() throws IOException {
    fill(5);
    try (SegmentLog log = open(LogPosition.NONE)) {
      flip(0, FRAME_BYTES + 50);
      assertThat(log.getEntry(2)).isNull();
      assertThat(failures).hasSize(1);
    }
  }

  @Test
  void onceItIsMarkedAsSyncedALastBatchThatIsDamagedIsKeptAndReported() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 2);
      append(log, 1, 3, 6);
      log.markSynced();
    }
    flip(0, 2 * FRAME_BYTES + 40);
    for (int start = 0; start < 2; start++) {
      try (SegmentLog log = open(LogPosition.NONE)) {
        assertThat(log.last()).isEqualTo(new LogPosition(1, 2));
      }
    }
    assertThat(losses).containsExactly(new LogPosition(1, 6));
    Path remains = DurableFolders.list(root).getFirst();
    LogPosition damaged = new LogPosition(1, 3);
    assertThat(LogSalvage.entries(damaged, LogSalvage.after(damaged, remains)))
        .as("what follows the damaged entry, for a log that has it from elsewhere")
        .containsExactly(entry(1, 4), entry(1, 5), entry(1, 6));
    assertThat(LogSalvage.after(new LogPosition(2, 3), remains)).isEmpty();
  }

  @Test
  void aDamagedLastBatchIsKeptAndReportedIfTheSyncMarkIsDamagedToo() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 2);
      append(log, 1, 3, 6);
      log.markSynced();
    }
    flip(0, 2 * FRAME_BYTES + 40);
    Path mark = root.resolve("log/synced");
    byte[] bytes = Files.readAllBytes(mark);
    bytes[3] ^= 16;
    Files.write(mark, bytes);
    for (int start = 0; start < 2; start++) {
      try (SegmentLog log = open(LogPosition.NONE)) {
        assertThat(log.last()).isEqualTo(new LogPosition(1, 2));
      }
    }
    assertThat(losses).containsExactly(new LogPosition(1, 3));
    LogPosition damaged = new LogPosition(1, 3);
    assertThat(
            LogSalvage.entries(
                damaged, LogSalvage.after(damaged, DurableFolders.list(root).getFirst())))
        .containsExactly(entry(1, 4), entry(1, 5), entry(1, 6));
  }

  @Test
  void aSyncMarkThatWasDamagedBeforeTheLastStartDoesNotMakeATornBatchDamage() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 2);
      log.markSynced();
    }
    Path mark = root.resolve("log/synced");
    byte[] bytes = Files.readAllBytes(mark);
    bytes[3] ^= 16;
    Files.write(mark, bytes);
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 3, 3); // No newer mark reaches the disk before the power fails.
    }
    assertThat(losses).isEmpty();
    flip(1, 40);
    try (SegmentLog log = open(LogPosition.NONE)) {
      assertThat(log.last()).isEqualTo(new LogPosition(1, 2));
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void aSyncMarkThatAPowerCutLeftBlankDoesNotMakeATornBatchDamage() throws IOException {
    fill(3);
    flip(0, 2 * FRAME_BYTES + 40);
    Files.write(root.resolve("log/synced"), new byte[20]);
    try (SegmentLog log = open(LogPosition.NONE)) {
      assertThat(log.last()).isEqualTo(new LogPosition(1, 2));
    }
    assertThat(losses).isEmpty();
  }

  @Test
  void aScrubFindsAnEntryThatNothingReads() throws IOException {
    fill(25);
    try (SegmentLog log = open(LogPosition.NONE)) {
      flip(1, 3 * FRAME_BYTES + 50);
      List<Long> damaged = new ArrayList<>();
      for (long segment : log.segments()) {
        damaged.add(log.scrub(segment, ReadPacer.FULL_SPEED));
      }
      assertThat(damaged).containsExactly(0L, 14L, 0L);
    }
  }

  @Test
  void anEntryThatWasAppliedIsNeverCutOff() throws IOException {
    fill(5);
    try (SegmentLog log = open(LogPosition.NONE)) {
      log.noteApplied(new LogPosition(1, 4));
      assertThat(log.truncateSuffix(4)).isTrue();
      assertThat(log.truncateSuffix(3)).isFalse();
      assertThat(log.last()).isEqualTo(new LogPosition(1, 4));
      assertThat(failures).singleElement().matches(it -> it.getCause() instanceof Check.Failed);
    }
  }

  @Test
  void aPurgeLeavesNoOldEntryInASpareOrAtTheEndOfAFileThatWasUsedAgain() throws IOException {
    long oldTerm = 0x4142434445L;
    try (SegmentLog log = open(LogPosition.NONE)) {
      long index = 1;
      for (; index <= 95; index++) {
        append(log, oldTerm, index, index);
        log.truncatePrefix(index < 70 ? 1 : 70);
      }
      for (; !log.purgeThrough(95); index++) {
        assertThat(index).isLessThan(105);
        append(log, 2 * oldTerm, index, index);
        log.truncatePrefix(log.purgeAwaitsSnapshot() ? index - 1 : index);
      }
    }

    for (Path file : DurableFolders.list(root.resolve("log"))) {
      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1)).doesNotContain("ABCDE");
    }
  }

  @Test
  void aPurgeEndsThoughASnapshotHasLeftItNoOldFile() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 5);
      assertThat(log.purgeThrough(3)).isFalse();
      log.reset(20);

      append(log, 1, 20, 20);
      append(log, 1, 21, 21);

      assertThat(log.purgeThrough(3)).isTrue();
    }
  }

  @Test
  void aPurgeEndsThoughANewLeaderCutsTheLogBackBeyondItsFreshFile() throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      append(log, 1, 1, 5);
      assertThat(log.purgeThrough(3)).isFalse();
      append(log, 1, 6, 6);
      log.truncateSuffix(4);
      for (long index = 5; !log.purgeThrough(3); index += 3) {
        assertThat(index).isLessThan(50);
        append(log, 2, index, index + 2);
        if (log.purgeAwaitsSnapshot()) {
          log.truncatePrefix(index + 2);
        }
      }
    }
  }

  static LogEntry entry(long term, long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.allocate(BODY_BYTES).putLong(0, index).putLong(8, term));
    return entry;
  }

  /** Segments hold ten entries. */
  private SegmentLog open(LogPosition snapshot) throws IOException {
    SegmentLog.Quarantine quarantine =
        lost -> {
          losses.add(lost);
          return Files.createTempDirectory(root, "damaged");
        };
    return new SegmentLog(
        root.resolve("log"), snapshot, 10 * FRAME_BYTES, Runnable::run, quarantine, failures::add);
  }

  private void fill(int count) throws IOException {
    try (SegmentLog log = open(LogPosition.NONE)) {
      LongStream.rangeClosed(1, count).forEach(index -> append(log, 1, index, index));
    }
  }

  private static void append(SegmentLog log, long term, long from, long to) {
    List<LogEntry> batch =
        LongStream.rangeClosed(from, to).mapToObj(index -> entry(term, index)).toList();
    assertThat(log.appendEntries(batch)).isEqualTo(batch.size());
  }

  private void flip(int segment, int offset) throws IOException {
    Path file =
        DurableFolders.list(root.resolve("log")).stream()
            .filter(Segment::isSegment)
            .toList()
            .get(segment);
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 16;
    Files.write(file, bytes);
  }
}
