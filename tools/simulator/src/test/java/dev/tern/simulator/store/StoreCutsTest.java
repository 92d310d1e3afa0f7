package dev.tern.simulator.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.port.Result;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.PinnedViews;
import dev.tern.core.store.StoppedStore;
import dev.tern.testkit.world.SimProcess;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Cuts of the replicated store, while its clients write and its machines fail. */
final class StoreCutsTest {
  private static final long CUT = 1L << 40;

  @Test
  void aGroupIsCutAsSoonAsItsLeaderHearsOfTheNumberFromAnyNode() {
    ScriptedStore.play(
        (cluster, _) -> {
          StoreMachine leader = ScriptedStore.leaderFirst(cluster).getFirst();
          pin(cluster, leader, CUT - 1);
          cluster.world.runForMs(3000);
          SimProcess stranger = new SimProcess(cluster.world, "us", "us-9", SimProcess.Role.NODE);
          NodeNetwork abroad = cluster.internet.bind(stranger, new Address("us", "us-9", 7000, 0));
          abroad.cutNumber().raiseTo(CUT);
          abroad
              .peer(leader.self.address())
              .send(new RecoveryMessage.Reply(0, new RecoveryResponse.Done()));
          cluster.world.runForMs(10_000);

          pin(cluster, leader, CUT);
          pin(cluster, leader, CUT + 1);

          assertThat(
                  LongStream.of(CUT - 1, CUT, CUT + 1)
                      .mapToObj(it -> writesAt(cluster, leader, it).size()))
              .isSorted()
              .doesNotHaveDuplicates();
        });
  }

  @Test
  void aViewIsReadThroughAnyNodeWhileOneReplicaHasIt() {
    ScriptedStore.play(
        (cluster, _) -> {
          List<StoreMachine> machines = ScriptedStore.leaderFirst(cluster);
          Cuts.Status pinned = pin(cluster, machines.getFirst(), CUT);
          List<Long> writes = writesAt(cluster, machines.getFirst(), CUT);
          assertThat(writes).isNotEmpty();

          for (StoreMachine restarting : machines.subList(0, 2)) {
            // By then its tables lie beyond the cut, so no replay pins it again.
            cluster.world.runForMs(6000);
            restarting.crash(false, 500);
            cluster.world.runForMs(6000);
            assertThat(pin(cluster, restarting, CUT)).isEqualTo(pinned);
            machines.forEach(it -> assertThat(writesAt(cluster, it, CUT)).isEqualTo(writes));
          }
        });
  }

  @Test
  void aViewThatNobodyRenewsIsGivenUp() {
    ScriptedStore.play(
        (cluster, _) -> {
          StoreMachine any = cluster.any(cluster.machines);
          pin(cluster, any, CUT);
          assertThat(writesAt(cluster, any, CUT)).isNotEmpty();

          cluster.world.runForMs(1000L * PinnedViews.LEASE_S + 2000);

          assertThat(scan(cluster, any, CUT))
              .isInstanceOfSatisfying(Result.Failed.class, it -> assertThat(it.forGood()).isTrue());
        });
  }

  /** Each write appends, so a view is a prefix of every later one. */
  @Test
  void inAStormEveryReadingOfAViewIsTheSameAndLaterViewsHaveNoLess() {
    ScriptedStore.play(
        (cluster, _) -> {
          StoreNemesis nemesis = new StoreNemesis(cluster);
          nemesis.rage();
          List<Long> last = List.of();
          for (long cut = CUT; cut < CUT + 12; cut++) {
            long number = cut;
            if (ask(
                    cluster,
                    cluster.any(cluster.machines),
                    Cuts.Status.class,
                    (cuts, done) -> cuts.step(number, Cuts.Step.PIN, done))
                instanceof Result.Ok) {
              Set<List<Long>> readings = new HashSet<>();
              for (StoreMachine machine : cluster.machines) {
                cluster.runMs(1, 1500);
                if (scan(cluster, machine, cut) instanceof Result.Ok<Cuts.Rows>(Cuts.Rows rows)) {
                  readings.add(writesIn(rows));
                }
              }
              assertThat(readings).hasSizeLessThan(2);
              List<Long> now = readings.stream().findAny().orElse(last);
              assertThat(now.stream().limit(last.size())).isEqualTo(last);
              last = now;
            }
          }
          nemesis.calm();
          assertThat(last).isNotEmpty();
        });
  }

  private static Cuts.Status pin(StoreCluster cluster, StoreMachine through, long cut) {
    return ok(
        ask(
            cluster,
            through,
            Cuts.Status.class,
            (cuts, done) -> cuts.step(cut, Cuts.Step.PIN, done)));
  }

  private static List<Long> writesAt(StoreCluster cluster, StoreMachine through, long cut) {
    return writesIn(ok(scan(cluster, through, cut)));
  }

  private static List<Long> writesIn(Cuts.Rows rows) {
    return Arrays.stream(
            StoreClient.writesIn(StoppedStore.valueIn(rows.page().entries(), StoreClient.KEY)))
        .boxed()
        .toList();
  }

  private static Result<Cuts.Rows> scan(StoreCluster cluster, StoreMachine through, long cut) {
    return ask(
        cluster, through, Cuts.Rows.class, (cuts, done) -> cuts.scan(cut, 0, new byte[0], done));
  }

  private static <T> Result<T> ask(
      StoreCluster cluster,
      StoreMachine through,
      Class<T> kind,
      BiConsumer<Cuts, Consumer<Result<T>>> request) {
    CompletableFuture<Result<T>> result = new CompletableFuture<>();
    through.askAdapters(it -> request.accept(requireNonNull(it.store().cuts()), result::complete));
    cluster.world.runUntil(result::isDone, 5000);
    return result.getNow(new Result.Failed<>(through + " gave no " + kind.getSimpleName()));
  }

  private static <T> T ok(Result<T> result) {
    assertThat(result).isInstanceOf(Result.Ok.class);
    return ((Result.Ok<T>) result).value();
  }
}
