package dev.tern.store.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store.Mark;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a machine does when one of its checks fails. */
class TableMachineTest {
  @TempDir Path folder;
  private BlockCache cache;
  private TableMachine machine;

  @BeforeEach
  void open() throws IOException {
    cache = new BlockCache(1 << 20, folder);
    machine =
        new TableMachine(
            folder,
            new RegionRules(0, 1),
            it -> new BufferedTables(it, cache, 1 << 20, Compaction.LEVELED));
    machine.apply(1, 1, fences(1, 1));
    assertThat(read(1)).isEqualTo(GroupRules.Standing.ANSWERED);
  }

  @AfterEach
  void close() {
    machine.close();
    cache.close();
  }

  @Test
  void anEntryThatFailsHalfWayEndsAllAnswersAndSnapshots() throws IOException {
    assertThatThrownBy(() -> machine.apply(2, 1, fences(1, 2, 9))).isInstanceOf(Check.Failed.class);

    assertThat(read(1)).isEqualTo(GroupRules.Standing.BEHIND);
    assertThat(read(2)).isEqualTo(GroupRules.Standing.BEHIND);
    assertThat(machine.check(1, new Input(new byte[0]))).isNull();
    assertThatThrownBy(() -> machine.save(folder.resolve("saved"))).isInstanceOf(IOException.class);
  }

  @Test
  void anEntryThatComesTwiceIsNotAppliedAgain() throws IOException {
    assertThatThrownBy(() -> machine.apply(1, 1, fences(1, 1))).isInstanceOf(Check.Failed.class);

    assertThat(read(1)).isEqualTo(GroupRules.Standing.ANSWERED);
  }

  private GroupRules.Standing read(long epoch) throws IOException {
    byte[] question = RegionRequests.read(new Mark(1, epoch, EpochToken.NONE, 0), new byte[1]);
    return machine.answer(new Input(question), new Output());
  }

  /** Shards and their assignments, by turns. */
  private static Input fences(long... numbers) {
    Output entry = RegionRequests.fences();
    for (long number : numbers) {
      entry.writeVarLong(number);
    }
    return new Input(entry.toBytes());
  }
}
