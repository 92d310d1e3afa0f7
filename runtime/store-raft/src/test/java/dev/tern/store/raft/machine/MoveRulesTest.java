package dev.tern.store.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.ShardCustody.Phase;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.wire.GroupLedger;
import dev.tern.testkit.contract.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of a shard's move between two real machines, in turn and out of it. */
class MoveRulesTest {
  private static final int SHARD = 700;

  @TempDir Path folder;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private BlockCache cache;
  private Group source;
  private Group target;

  private final class Group {
    final TableMachine machine;

    Group(int number, long coldStart) throws IOException {
      machine =
          new TableMachine(
              folder.resolve("machine-" + opened.size()),
              new RegionRules(number, 1),
              it -> new BufferedTables(it, cache, 4 << 20, Compaction.LEVELED));
      opened.add(machine);
      log(machine.coldStart(coldStart));
    }

    Input log(byte[] entry) throws IOException {
      return new Input(machine.apply(machine.appliedIndex() + 1, 1, new Input(entry)));
    }

    MoveStep.Reply step(MoveStep.Action action) throws IOException {
      return MoveStep.Reply.read(log(new MoveStep(SHARD, 1, action).entry(LogVector.NONE)));
    }

    Store.Fence fence() throws IOException {
      Output entry = RegionRequests.fences();
      RegionRequests.addFence(entry, SHARD, 5);
      return RegionRequests.readFence(log(entry.toBytes()));
    }

    String commit(Batch batch) throws IOException {
      Input answer = log(RegionRequests.commit(Batch.commitOf(batch)));
      assertThat(RegionRequests.readTooEarly(answer)).isFalse();
      if (RegionRequests.readStale(answer).length > 0) {
        return "stale";
      }
      return RegionRequests.readRedirects(answer).isEmpty() ? "confirmed" : "not served";
    }

    List<String> rows() throws IOException {
      return machine.entries(SHARD).stream()
          .map(it -> Batch.text(it.key()) + "=" + Batch.text(it.value()))
          .toList();
    }

    /** A standby of this group, as it is now. */
    Group filled(int number) throws IOException {
      Group guest = new Group(number, 99);
      LogPoint at = new LogPoint(machine.appliedIndex(), 1);
      FillStep.Start start = FillStep.Start.of(machine);
      FillState state = guest.fill(new FillStep.Begin(1, at, start.shards(), start.moved()));
      while (!state.next().isEnd()) {
        state =
            guest.fill(
                new FillStep.Advance(1, LogSpan.emptyAt(at), FillPage.of(machine, state.next())));
      }
      return guest;
    }

    /** Has a group log an entry, and ships that here. */
    void ship(Group from, byte[] entry) throws IOException {
      from.log(entry);
      long index = from.machine.appliedIndex();
      ShippedEntry shipped =
          Objects.requireNonNull(StandbyEntries.shipped(index, 1, new Input(entry)));
      ask(
          new StandbyRequest.Ship(
              LogVector.startOf(1),
              new LogSpan(index - 1, new LogPoint(index, 1), List.of(shipped))));
    }

    Group promote() throws IOException {
      ask(new StandbyRequest.Seal());
      ask(new StandbyRequest.TakeOver(LogVector.startOf(1).raised(0, 99).raised(1, 99)));
      return this;
    }

    private void ask(StandbyRequest request) throws IOException {
      Output entry = new Output();
      StandbyEntries.write(request, entry);
      log(entry.toBytes());
    }

    private FillState fill(FillStep step) throws IOException {
      Output entry = new Output();
      StandbyEntries.write(step, entry);
      return FillState.read(log(entry.toBytes()));
    }
  }

  @BeforeEach
  void writeToTheSource() throws IOException {
    cache = new BlockCache(1 << 20, folder);
    opened.add(cache);
    source = new Group(0, 10);
    target = new Group(1, 20);
    source.fence();
    source.commit(new Batch(SHARD, 1, 1).put("a", "1").put("b", "2"));
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable it : opened.reversed()) {
      it.close();
    }
  }

  @Test
  void aShardKeepsItsEpochItsColdStartAndWhatWasWrittenWhileItWasCopied() throws IOException {
    MoveStep.Take take = copyAndSeal();
    assertThat(List.of(source.commit(third()), target.commit(third()))).containsOnly("not served");
    assertThat(List.of(source.fence().epoch(), target.fence().epoch()))
        .containsOnly(RegionRequests.REDIRECTED);
    target.step(take);
    assertThat(target.commit(third())).isEqualTo("confirmed");
    assertThat(target.step(take).applied()).isFalse();
    assertThat(target.rows()).containsExactly("a=1xy");
    assertThat(target.fence()).isEqualTo(new Store.Fence(2, 10));
    target.log(target.machine.coldStart(21));
    assertThat(target.fence()).isEqualTo(new Store.Fence(3, 21));
  }

  @Test
  void aTargetThatHasRefusedNeverTakesTheShard() throws IOException {
    MoveStep.Take take = copyAndSeal();
    source.step(new MoveStep.Resume(target.step(new MoveStep.Refuse()).coldStart()));
    assertThat(target.step(take).applied()).isFalse();
    assertThat(source.step(new MoveStep.Release()).applied()).isFalse();
    assertThat(source.commit(third())).isEqualTo("confirmed");
  }

  @Test
  void aTargetThatHasTakenTheShardCannotRefuseIt() throws IOException {
    target.step(copyAndSeal());
    assertThat(target.step(new MoveStep.Refuse()).custody().taken()).isTrue();
    assertThat(target.commit(third())).isEqualTo("confirmed");
  }

  @Test
  void aTargetThatLacksAPageDoesNotTakeTheShard() throws IOException {
    MoveStep.Take take = copyAndSeal();
    assertThat(target.step(new MoveStep.Take(take.pages() + 1, take.state(), 10)).applied())
        .isFalse();
  }

  @Test
  void aColdStartOfTheTargetEndsTheMoveAndTheEpoch() throws IOException {
    MoveStep.Take take = copyAndSeal();
    target.log(target.machine.coldStart(21));
    assertThat(target.step(take).applied()).isFalse();
    source.step(new MoveStep.Resume(target.step(new MoveStep.Refuse()).coldStart()));
    assertThat(source.commit(third())).isEqualTo("stale");
    assertThat(source.fence()).isEqualTo(new Store.Fence(2, 21));
  }

  @Test
  void aColdStartOfTheSourceEndsTheEpochOfASealedShard() throws IOException {
    copyAndSeal();
    source.log(source.machine.coldStart(11));
    source.step(new MoveStep.Resume(20));
    assertThat(source.commit(third())).isEqualTo("stale");
    assertThat(source.fence()).isEqualTo(new Store.Fence(2, 11));
  }

  @Test
  void aStandbyThatIsFilledInMidMoveTakesTheShardAsItsGroupDoes() throws IOException {
    MoveStep.Take take = copyAndSeal();
    Group guest = target.filled(1);
    guest.ship(target, new MoveStep(SHARD, 1, take).entry(LogVector.NONE));
    guest.promote();
    assertThat(guest.fence().epoch()).isEqualTo(2 + StandbyGroup.EPOCHS_SKIPPED);
    assertThat(guest.rows()).containsExactly("a=1x");
  }

  @Test
  void aGroupThatWasNotInTheCutTakesShardsOnceItIsAdoptedAndNothingMoreThatIsShipped()
      throws IOException {
    Group guest = target.filled(1);
    assertThat(
            guest
                .log(new MoveStep(SHARD, 1, new MoveStep.Expect(0)).entry(LogVector.NONE))
                .remaining())
        .isZero();
    guest.log(RegionRequests.adopt());
    assertThat(guest.step(new MoveStep.Expect(0)).applied()).isTrue();
    FillStep.Start empty = FillStep.Start.of(target.machine);
    guest.fill(new FillStep.Begin(2, LogPoint.START, empty.shards(), empty.moved()));
    assertThat(guest.step(new MoveStep.Look()).custody().phase()).isEqualTo(Phase.ARRIVING);
  }

  @Test
  void stoppedStandbysYieldAShardThatOneHasLetGoAndTheNextOnlyHolds() throws IOException {
    MoveStep.Take take = copyAndSeal();
    Group first = source.filled(0);
    Group second = target.filled(1);
    LogVector sealed = LogVector.startOf(1).raised(0, source.machine.appliedIndex());
    second.ship(target, new MoveStep(SHARD, 1, take).entry(sealed));
    first.ship(source, new MoveStep(SHARD, 1, new MoveStep.Release()).entry(LogVector.NONE));
    assertThat(ShardCustody.allOf(second.machine).get(SHARD).isWhole()).isFalse();
    StandbyEntries.applyAllHeld(second.machine);
    assertThat(ShardCustody.allOf(second.machine).get(SHARD).isWhole()).isTrue();
  }

  @Test
  void aPromotionInMidMoveLeavesTheShardSealedUntilTheTargetHasSpoken() throws IOException {
    MoveStep.Take take = copyAndSeal();
    Group first = source.filled(0).promote();
    Group second = target.filled(1).promote();
    assertThat(first.fence().epoch()).isEqualTo(RegionRequests.REDIRECTED);
    assertThat(second.step(take).custody().phase()).isEqualTo(Phase.ARRIVING);
    first.step(new MoveStep.Resume(second.step(new MoveStep.Refuse()).coldStart()));
    assertThat(first.fence().epoch()).isEqualTo(2 + StandbyGroup.EPOCHS_SKIPPED);
    assertThat(first.rows()).containsExactly("a=1x");
    assertThat(LedgerRow.of(first.machine).open()).isEqualTo(2);
  }

  @Test
  void aStepIsShippedWithItsNeeds() {
    LogVector needs = LogVector.startOf(1).raised(0, 7);
    byte[] entry = new MoveStep(SHARD, 1, new MoveStep.Release()).entry(needs);
    assertThat(Objects.requireNonNull(StandbyEntries.shipped(1, 1, new Input(entry))).needs())
        .isEqualTo(needs);
  }

  @Test
  void theFirstChoiceOfFoundersStands() throws IOException {
    for (String node : List.of("first", "second")) {
      source.log(
          LedgerRow.entry(new GroupLedger(1, 1, List.of(List.of(new Address("eu", node, 1, 0))))));
    }
    assertThat(LedgerRow.of(source.machine).foundersOf(1))
        .extracting(Address::host)
        .containsExactly("first");
  }

  private static Batch third() {
    return new Batch(SHARD, 1, 3).append("a", "y");
  }

  private MoveStep.Take copyAndSeal() throws IOException {
    source.step(new MoveStep.Leave(1));
    long coldStart = target.step(new MoveStep.Expect(0)).coldStart();
    try (ShardExport export = new ShardExport(source.machine, SHARD)) {
      target.step(new MoveStep.Copy(0, export.next().rows()));
      source.commit(new Batch(SHARD, 1, 2).append("a", "x").delete("b"));
      ShardCustody sealed = source.step(new MoveStep.Seal(coldStart)).custody();
      target.step(new MoveStep.Copy(1, export.next().rows()));
      return sealed.handOver(2);
    }
  }
}
