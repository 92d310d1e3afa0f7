package dev.tern.testkit.races;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs lanes of legs side by side in one task, and notes when and in what order they end. */
@Actor(Instances.SINGLE)
public class Racer {
  public enum Kind {
    SLEEP,
    /** Work that always fails, under a limit. */
    LIMIT,
    /** A task that sleeps. */
    CALLEE,
    /** A task that awaits such a task. */
    FAR_CALLEE,
    /** Work that takes so long. */
    SLOW_WORK,
    /** Work that fails until so long after its first try. */
    FAILING_WORK,
    /** A task that does such work, at once whenever it is asked. */
    FAILING_CALLEE
  }

  public record Leg(Kind kind, int seconds) {}

  public record Lane(List<Leg> legs) {}

  public record Finish(int lane, long wallMs) {}

  /** The world outside. Each piece of work has a name of its own. */
  public interface Track {
    int work(String name, Leg leg) throws Exception;
  }

  private final List<Finish> finishes = new ArrayList<>();

  @Update
  public void finish(UpdateContext context, int lane) {
    finishes.add(new Finish(lane, context.now().toEpochMilli()));
  }

  @Query
  public List<Finish> finishes() {
    return finishes;
  }

  /** Gives the lanes in the order in which it saw them end. One that is not noted logs nothing. */
  @Task
  public static CompletableFuture<List<Integer>> race(
      TaskContext context, List<Lane> lanes, boolean noted) {
    List<Integer> order = new ArrayList<>();
    CompletableFuture<Void> all = null;
    for (int i = 0; i < lanes.size(); i++) {
      int lane = i;
      CompletableFuture<Void> ended =
          run(context, lane, lanes.get(lane).legs(), 0)
              .thenCompose(
                  _ -> {
                    order.add(lane);
                    return noted
                        ? RacerRef.of(context, context.key()).finish(lane)
                        : completedFuture(null);
                  });
      all = all == null ? ended : all.thenCompose(_ -> ended);
    }
    return all.thenApply(_ -> order);
  }

  @Task
  public static CompletableFuture<Void> nap(TaskContext context, int seconds, boolean far) {
    return far
        ? RacerRef.of(context, context.key() + " far").nap(seconds, false)
        : context.sleep(Duration.ofSeconds(seconds)).thenAccept(_ -> {});
  }

  @Task
  public static CompletableFuture<Integer> toil(TaskContext context, Leg leg) {
    Track track = context.service(Track.class);
    String name = context.key();
    return context.blocking(() -> track.work(name, leg));
  }

  private static CompletableFuture<?> run(TaskContext context, int lane, List<Leg> legs, int at) {
    Leg leg = legs.get(at);
    String name = context.key() + " " + lane + " " + at;
    Track track = context.service(Track.class);
    Duration time = Duration.ofSeconds(leg.seconds());
    CompletableFuture<?> done =
        switch (leg.kind()) {
          case SLEEP -> context.sleep(time);
          case LIMIT ->
              context.within(time).blocking(() -> track.work(name, leg)).exceptionally(_ -> 0);
          case CALLEE, FAR_CALLEE ->
              RacerRef.of(context, name).nap(leg.seconds(), leg.kind() == Kind.FAR_CALLEE);
          case FAILING_CALLEE -> RacerRef.of(context, name).toil(leg);
          case SLOW_WORK, FAILING_WORK -> context.blocking(() -> track.work(name, leg));
        };
    return at + 1 == legs.size() ? done : done.thenCompose(_ -> run(context, lane, legs, at + 1));
  }
}
