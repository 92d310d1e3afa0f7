package dev.tern.testkit.simulation;

import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.FeedBatch;
import dev.tern.core.data.FeedRestart;
import dev.tern.core.data.FeedStep;
import dev.tern.core.data.StateReader;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one type's changes through any client, and checks that no version falls in a round. */
public final class FeedConsumer {
  private static final long POLL_MS = 50;

  /** A client that dies never answers. */
  private static final long STEP_LIMIT_MS = 22_000;

  /** Each step asks every shard of every region, which is much of a run's work. */
  private static final long MOST_PAUSE_MS = 5000;

  private final World world;
  private final ActorType<?> type;
  private final Supplier<List<SimClient>> clients;
  private final Supplier<Map<ActorId, Long>> confirmed;
  private final StateReader reader = new StateReader(this::send);
  private final Map<ActorId, Long> versions = new HashMap<>();
  private final Map<ActorId, Integer> stateHashes = new HashMap<>();
  private @Nullable SimClient client;
  private @Nullable String cursor;
  private boolean ending;
  private boolean ended;

  /**
   * A step that has caught up must have given the versions that were {@code confirmed} before it.
   */
  public FeedConsumer(
      World world,
      ActorType<?> type,
      Supplier<List<SimClient>> clients,
      Supplier<Map<ActorId, Long>> confirmed) {
    this.world = world;
    this.type = type;
    this.clients = clients;
    this.confirmed = confirmed;
  }

  public void beginWithinMs(long ms) {
    world.after(world.random().nextLong(ms) * World.MS, this::step);
  }

  /** Has it end with the next step that begins from now on and catches up. Says if it has. */
  public boolean tryEnd() {
    ending = true;
    return ended;
  }

  /** What the present round has given. */
  public Map<ActorId, Long> versions() {
    return versions;
  }

  public Map<ActorId, Integer> stateHashes() {
    return stateHashes;
  }

  @Override
  public String toString() {
    return "the change feed of " + type.name();
  }

  private void send(Request query, Consumer<Answer> then) {
    Objects.requireNonNull(client).caller().query(query, 0, then);
  }

  private void step() {
    List<SimClient> all = clients.get();
    if (all.isEmpty()) {
      beginWithinMs(MOST_PAUSE_MS);
      return;
    }
    client = all.get(world.random().nextInt(all.size()));
    boolean last = ending;
    Map<ActorId, Long> due = confirmed.get();
    await(
        cursor == null ? FeedStep.first(reader, type, true) : FeedStep.after(reader, type, cursor),
        world.millis() + STEP_LIMIT_MS,
        batch -> take(batch, due, last));
  }

  private <T> void await(CompletableFuture<T> step, long untilMs, Consumer<T> then) {
    if (step.isDone() && !step.isCompletedExceptionally()) {
      then.accept(step.join());
    } else if (step.isDone() && !(step.exceptionNow() instanceof Refused)) {
      throw new Violation("ChangeFeed", "a step failed with " + step.exceptionNow());
    } else if (step.isDone()
        || world.millis() > untilMs
        || !Objects.requireNonNull(client).process().alive()) {
      beginWithinMs(MOST_PAUSE_MS);
    } else {
      world.after(POLL_MS * World.MS, () -> await(step, untilMs, then));
    }
  }

  private void take(FeedBatch<ActorRow> batch, Map<ActorId, Long> due, boolean last) {
    world.trace(
        () ->
            "FEED %s: round %d, %d changes"
                .formatted(type.name(), batch.round(), batch.changes().size()));
    if (batch.restart() == FeedRestart.FELL_BEHIND) {
      throw new Violation("ChangeFeed", "a log has lost its entries");
    } else if (batch.restart() != null) {
      versions.clear();
      stateHashes.clear();
    }
    for (ActorRow row : batch.changes()) {
      stateHashes.put(row.actor(), Arrays.hashCode(row.state()));
      if (versions.put(row.actor(), row.version()) instanceof Long before
          && before > row.version()) {
        throw new Violation(
            "ChangeFeed",
            "%s came at version %d after %d".formatted(row.actor(), row.version(), before));
      }
    }
    if (batch.caughtUp()) {
      world.count("change feed caught up");
      ExportWorkload.demand("ChangeFeed", due, versions);
    }
    cursor = batch.cursor();
    ended = last && batch.caughtUp();
    if (!ended) {
      beginWithinMs(
          !ending && (batch.caughtUp() || batch.changes().size() > 1) ? MOST_PAUSE_MS : POLL_MS);
    }
  }
}
