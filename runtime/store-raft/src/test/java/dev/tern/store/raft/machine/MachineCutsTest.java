package dev.tern.store.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.CutNumber;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.PinnedViews;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.GroupRules.Standing;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.table.DirectTables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica's part in a cut. */
class MachineCutsTest {
  private static final long CUT = 7;
  private static final int SHARD = 1;

  @TempDir Path folder;
  private final CutNumber node = new CutNumber();
  private BlockCache cache;
  private TableMachine machine;
  private long index;
  private long sequence;

  @BeforeEach
  void open() throws IOException {
    cache = new BlockCache(1 << 20, folder);
    machine = open(new RegionRules(0, 1), node);
    log(fence(SHARD));
  }

  @AfterEach
  void close() {
    machine.close();
    cache.close();
  }

  @Test
  void noEntryThatIsLoggedOnceTheNodeHasHeardOfACutIsInIt() throws IOException {
    log(put(new byte[] {'k'}, 1));
    node.raiseTo(CUT);
    log(put(new byte[] {'k'}, 2));
    byte[] later = put(new byte[] {'k'}, 3);
    assertThat(machine.toLog(later)).as("once the group has passed it").isSameAs(later);
    log(later);
    apply(CutEntries.pin(CUT));
    machine.flush();

    Output answer = new Output();
    assertThat(scan(CUT, answer)).isEqualTo(Standing.ANSWERED);
    Input found = new Input(answer.toBytes());
    assertThat(found.readBoolean()).isTrue();
    assertThat(Cuts.Rows.read(found).page().entries())
        .map(it -> new Input(it.value()).readLong())
        .containsExactly(1L);
    assertThat(scan(CUT + 1, answer)).isEqualTo(Standing.BEHIND);
    assertThat(scan(CUT - 1, answer)).isEqualTo(Standing.NO_VIEW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatRestartsLearnsItsNumberFromItsTables(boolean ofDirectory) throws IOException {
    GroupRules rules = ofDirectory ? new DirectoryRules() : new RegionRules(0, 1);
    machine.close();
    machine = open(rules, node);
    apply(CutEntries.pin(CUT));
    assertThat(node.get()).isEqualTo(CUT);
    machine.flush();
    machine.close();

    CutNumber restarted = new CutNumber();
    machine = open(rules, restarted);

    assertThat(restarted.get()).isEqualTo(CUT);
  }

  @Test
  void aViewLastsWhileItIsRenewedAndNoLonger() throws IOException {
    for (int second = 0; second < 3 * PinnedViews.LEASE_S; second++) {
      if (second % 10 == 0) {
        apply(CutEntries.pin(CUT));
      }
      machine.ageViews();
      assertThat(machine.hasViews()).isTrue();
    }

    IntStream.range(0, PinnedViews.LEASE_S).forEach(_ -> machine.ageViews());
    apply(CutEntries.pin(CUT));

    assertThat(scan(CUT, new Output())).isEqualTo(Standing.NO_VIEW);
  }

  @Test
  void anErasureWaitsForAViewThatIsOlderThanItAndForNoOther() throws IOException {
    apply(CutEntries.pin(CUT));
    log(put(StoreKeys.erasureMark(), 5));
    apply(CutEntries.pin(CUT + 1));
    machine.flush();

    machine.compact(SHARD, 5);
    assertThat(machine.compacted(SHARD)).isNull();

    apply(CutEntries.release(CUT));
    machine.ageViews();
    machine.compact(SHARD, 5);
    assertThat(machine.compacted(SHARD)).isNotNull();
    assertThat(machine.hasViews()).isTrue();
  }

  @Test
  void aStandbyIsSentAnEntryAsItsHostMadeItAndNoStepOfACut() {
    byte[] entry = put(new byte[] {'k'}, 1);
    node.raiseTo(CUT);

    assertThat(StandbyEntries.shipped(2, 1, new Input(machine.toLog(entry))))
        .usingRecursiveComparison()
        .isEqualTo(StandbyEntries.shipped(2, 1, new Input(entry)));
    assertThat(StandbyEntries.shipped(2, 1, new Input(CutEntries.pin(CUT)))).isNull();
  }

  /** The number is stored in that shard's table. */
  @Test
  void theSystemShardCanBeFencedByTheEntryThatPassesACut() throws IOException {
    machine.close();
    machine =
        new TableMachine(
            folder, new RegionRules(0, 1), it -> new DirectTables(it, cache, 1 << 20), node);
    node.raiseTo(CUT);

    log(fence(Store.SYSTEM_SHARD));

    assertThat(RegionRequests.readFence(new Input(apply(fence(Store.SYSTEM_SHARD)))).epoch())
        .isEqualTo(2);
  }

  private TableMachine open(GroupRules rules, CutNumber number) throws IOException {
    return new TableMachine(
        folder, rules, it -> new BufferedTables(it, cache, 1 << 20, Compaction.LEVELED), number);
  }

  private void log(byte[] entry) throws IOException {
    apply(machine.toLog(entry));
  }

  private byte[] apply(byte[] entry) throws IOException {
    return machine.apply(++index, 1, new Input(entry));
  }

  private Standing scan(long cut, Output answer) throws IOException {
    return machine.answer(new Input(CutEntries.scan(cut, SHARD, new byte[0], false)), answer);
  }

  private static byte[] fence(int shard) {
    Output entry = RegionRequests.fences();
    RegionRequests.addFence(entry, shard, 1);
    return entry.toBytes();
  }

  private byte[] put(byte[] key, long value) {
    Output writes = new Output();
    Commit.addWrite(
        writes, Commit.Operation.PUT, key, new Output().writeLong(value).toBytes(), Long.BYTES);
    Output commit = new Output();
    Commit.addBatch(commit, SHARD, 1, ++sequence, writes);
    return RegionRequests.commit(new Commit(commit.toBytes()));
  }
}
