package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TickerRef;
import dev.tern.testkit.copies.TickerType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A rebase of the tentative view that is so slow that the journal moves on beneath it. */
final class RebaseTest {
  private static final String KEY = "ticker";
  private static final int BACKLOG = 60;
  private static final int BALLAST_BYTES = 100_000;

  /** Too many to be rebased on demand. */
  private static final int BURST = 200;

  /** The store's answers that are held back, each ready to be given. */
  private final List<Runnable> scans = new ArrayList<>();

  private final List<Runnable> commits = new ArrayList<>();
  private BooleanSupplier holdsScan = () -> false;
  private boolean holdsCommits;
  private long pushedPosition;
  private boolean burstSent;
  private long ticks;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return holding(store, loop);
            }
          });

  @Test
  void aViewKeepsTheUpdatesThatCameAfterItsRebaseHadLostTheJournal() {
    scenario.deploy(new Catalog(List.of(TickerType.INSTANCE)));
    scenario.call(scenario.inWest, TickerRef.Requests.publish(KEY, 0));
    scenario.world.runForMs(2000);
    scenario.call(scenario.inEast, TickerRef.Requests.ticks(KEY));
    scenario.partition();
    scenario.world.runForMs(2000);
    for (int i = 0; i < BACKLOG; i++) {
      tick(BALLAST_BYTES);
      scenario.world.runForMs(20);
    }
    burst();
    scenario.world.runForMs(100);

    // The backlog drains, while a rebase waits for a part of it that was spilled.
    holdsScan = () -> scans.isEmpty() && count(HostStats.Event.SHADOW_REBASE) > 0 && isOfRebase();
    scenario.cluster.internet().onSend((_, message) -> note(message));
    scenario.heal();
    // The burst is held back for a while, so that its verdicts come in a push of their own.
    SimLinks.Cut burstHeld =
        (from, to) -> burstSent && from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(burstHeld);
    await(() -> burstSent);
    scenario.world.runForMs(1200);
    scenario.cluster.links().remove(burstHeld);
    await(() -> pushedPosition == ticks);
    assertThat(scans).hasSize(1);

    // Its last batch is resolved while the next is still open, so nothing leads from one to the
    // other.
    holdsCommits = true;
    scenario.world.runForMs(600);
    burst();
    await(() -> count(HostStats.Event.UPDATE_TENTATIVE) > ticks);
    holdsCommits = false;
    commits.forEach(Runnable::run);
    scenario.world.runForMs(20);
    scans.forEach(Runnable::run);
    scenario.world.runForMs(10);

    Answer view = scenario.call(scenario.inEast, TickerRef.Requests.ticks(KEY)).getFirst();
    assertThat(TickerType.TICKS.decode(requireNonNull(((Answer.Tentative) view).result())))
        .isEqualTo(ticks);
  }

  /** The journal's sender reads the same batches, and must not be held. */
  private static boolean isOfRebase() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(it -> it.getClassName().endsWith(".RebaseRunner")));
  }

  private void note(Message message) {
    if (message instanceof ShardEnvelope it && it.body() instanceof ShardMessage.Push push) {
      pushedPosition = Math.max(pushedPosition, push.position());
    } else if (message instanceof ShardEnvelope it
        && it.body() instanceof ShardMessage.Submit submit) {
      burstSent |= submit.batch().length < BALLAST_BYTES;
    }
  }

  private void burst() {
    for (int i = 0; i < BURST; i++) {
      tick(0);
    }
  }

  private void tick(int ballastBytes) {
    scenario
        .inEast
        .caller()
        .call(TickerRef.Requests.tick(KEY, ++ticks, new byte[ballastBytes]), _ -> {});
  }

  private long count(HostStats.Event event) {
    return scenario.cluster.count(event);
  }

  private void await(BooleanSupplier condition) {
    assertThat(scenario.world.runUntil(condition, 20_000)).isTrue();
  }

  private Store holding(Store store, Loop loop) {
    return new ForwardingStore(store) {
      @Override
      public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
        super.commit(group, commit, holdsCommits ? heldIn(commits, done) : done);
      }

      @Override
      public void scan(
          Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
        super.scan(mark, from, to, maxBytes, holdsScan.getAsBoolean() ? heldIn(scans, done) : done);
      }

      private <T> Consumer<T> heldIn(List<Runnable> held, Consumer<T> done) {
        return result -> held.add(() -> loop.execute(() -> done.accept(result)));
      }
    };
  }
}
