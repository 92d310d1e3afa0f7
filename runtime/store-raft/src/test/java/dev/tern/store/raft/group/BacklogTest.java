package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import dev.tern.api.spi.Input;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogTest {
  /** Lists the number in each entry. Those above 0 can wait. */
  private static final class Numbers implements ReplicatedStateMachine {
    final List<Long> applied = new ArrayList<>();
    private long appliedIndex;

    @Override
    public Preview preview() {
      return entry -> entry.readLong() > 0 ? new byte[0] : null;
    }

    @Override
    public long appliedIndex() {
      return appliedIndex;
    }

    @Override
    public byte[] apply(long index, long term, Input entry) {
      appliedIndex = index;
      applied.add(entry.readLong());
      return new byte[0];
    }

    @Override
    public byte[] coldStart(long id) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void save(Path folder) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void load(Path folder) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }

  @TempDir Path folder;
  private final Numbers machine = new Numbers();
  private SegmentLog log;
  private Backlog backlog;

  @BeforeEach
  void open() throws IOException {
    log =
        new SegmentLog(
            folder, LogPosition.NONE, 4096, BackgroundJobs.threads(), _ -> folder, _ -> {});
    backlog = new Backlog(log, machine);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @Test
  void entriesWaitUntilOneComesThatCannot() throws IOException {
    commit(1, 11);
    commit(2, 12);
    assertThat(machine.applied).isEmpty();

    commit(3, -13);

    assertThat(machine.applied).containsExactly(11L, 12L, -13L);
    assertThat(backlog.weightBytes()).isZero();
  }

  @Test
  void whatALaterLeaderHasReplacedIsNotReadFromTheLog() throws IOException {
    commit(1, 11);
    write(2, 91);
    write(3, 92);
    // The next term begins with a list of members, which no machine is given.
    backlog.take(3, 2, data(13));

    backlog.apply();

    assertThat(machine.applied).containsExactly(11L, 13L);
  }

  @Test
  void noMoreWaitsThanItsLimit() throws IOException {
    backlog.limit(5000);

    for (int index = 1; index <= 50; index++) {
      commit(index, index);
      assertThat(backlog.weightBytes()).isLessThanOrEqualTo(5000);
    }

    backlog.apply();
    assertThat(machine.applied).hasSize(50).isSorted();
  }

  @Test
  void whatTheLogHasIsNotKeptInMemoryBehindAnEntryThatItHasDropped() throws IOException {
    backlog.take(1, 1, data(11)); // The other two committed it first.
    write(1, 11);
    for (int index = 2; index <= 500; index++) {
      commit(index, -index); // As the pages of a fill, with its snapshots.
      log.truncatePrefix(index);
    }
    assertThat(log.getFirstLogIndex()).isGreaterThan(1);

    ByteBuffer shipped = data(501);
    write(501, 501);
    backlog.take(501, 1, shipped);
    shipped.putLong(0, 0);
    backlog.apply();

    assertThat(machine.applied.getLast()).as("as read from the log").isEqualTo(501);
  }

  private void commit(long index, long number) throws IOException {
    write(index, number);
    backlog.take(index, 1, data(number));
  }

  private void write(long index, long number) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(data(number));
    assertThat(log.appendEntry(entry)).isTrue();
  }

  private static ByteBuffer data(long number) {
    return ByteBuffer.wrap(Ledger.entry(number, Long.BYTES));
  }
}
