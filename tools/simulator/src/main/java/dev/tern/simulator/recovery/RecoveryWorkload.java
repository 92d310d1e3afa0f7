package dev.tern.simulator.recovery;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.CallId;
import dev.tern.simulator.recovery.TrackedActor.ShownLog;
import dev.tern.simulator.recovery.TrackedActor.Source;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Updates, tasks, repeats and reads from every region, which keep moving the actors. Only a few
 * actors are in use at a time. The rest sleep through backups and losses, so that few regions know
 * of them.
 */
final class RecoveryWorkload {
  private static final int MOST_ACTORS = 60;
  private static final int IN_USE = 8;
  private static final int NUMBERING_CLIENTS = 6;

  /** A call, and its latest answer. */
  static final class SentCall {
    final TrackedActor actor;
    final SimClient client;
    @Nullable Answer answer;

    SentCall(TrackedActor actor, SimClient client) {
      this.actor = actor;
      this.client = client;
    }

    boolean open() {
      return answer == null || answer instanceof Answer.Tentative;
    }

    @Override
    public String toString() {
      return "a call of %s from %s, last answered %s".formatted(actor, client.process(), answer);
    }
  }

  /** An update whose id can be sent again. */
  record Repeatable(TrackedActor actor, long tag, CallId id, SimClient client) {}

  /** The receipt of an update's first attempt. */
  record Issued(TrackedActor actor, long tag, SimRegion region, String receipt) {}

  /** A task that appends three tags in a row, one to each of its actors. */
  private record RelayTask(List<TrackedActor> actors, long firstTag) {}

  private final World world;
  private final Supplier<SimDeployment> deployment;
  private final List<TrackedActor> actors = new ArrayList<>();
  private final List<TrackedActor> inUse = new ArrayList<>();
  private final List<Repeatable> repeatables = new ArrayList<>();
  private final List<Issued> issued = new ArrayList<>();
  private final List<SentCall> updates = new ArrayList<>();
  private final List<RelayTask> tasks = new ArrayList<>();
  private final double moveChance;
  private long lastTag;
  private boolean stopped;

  RecoveryWorkload(World world, Supplier<SimDeployment> deployment) {
    this.world = world;
    this.deployment = deployment;
    this.moveChance = 0.4 / (1 << world.random().nextInt(4));
  }

  List<TrackedActor> actors() {
    return actors;
  }

  List<Repeatable> repeatables() {
    return repeatables;
  }

  List<Issued> issued() {
    return issued;
  }

  static List<Long> logIn(Request request, Answer confirmed) {
    byte[] result = Objects.requireNonNull(((Answer.Confirmed) confirmed).result());
    return ((Sight) ((TypedMethod<?>) request.method()).decode(result)).log();
  }

  /** The updates that a client which still runs is owed an answer or a verdict for. */
  List<SentCall> openUpdates() {
    return updates.stream().filter(it -> it.open() && it.client.process().alive()).toList();
  }

  void start() {
    if (stopped) {
      return;
    }
    world.after(world.random().nextLong(120 * World.MS), this::start);
    List<SimClient> clients = deployment.get().clients();
    if (!clients.isEmpty()) {
      callSomething(pick(clients));
    }
  }

  void stop() {
    stopped = true;
  }

  private void callSomething(SimClient client) {
    if (inUse.size() < IN_USE || world.chance(0.15)) {
      inUse.add(
          actors.size() < MOST_ACTORS && (actors.isEmpty() || world.chance(0.6))
              ? create(client)
              : pick(actors));
      if (inUse.size() > IN_USE) {
        inUse.remove(world.random().nextInt(IN_USE));
      }
      // A key that is minted in one region and used in another leaves the shortest trail.
      append(inUse.getLast(), pick(deployment.get().clients()), world.chance(0.5));
      return;
    }
    TrackedActor actor = pick(inUse);
    List<Repeatable> earlier = repeatables.stream().filter(it -> it.actor() == actor).toList();
    if (world.chance(0.06)) {
      startTask(actor, client);
    } else if (!tasks.isEmpty() && world.chance(0.04)) {
      runTask(pick(tasks), client, Source.TASK_REPEAT);
    } else if (world.chance(0.15)) {
      read(actor, client, actor.multi && world.chance(0.7) ? View.CONFIRMED : View.LATEST);
    } else if (!earlier.isEmpty() && world.chance(0.15)) {
      Repeatable update = pick(earlier);
      repeat(update, actor.multi ? update.client() : client, world.chance(moveChance));
    } else {
      append(actor, client, world.chance(moveChance));
    }
  }

  private TrackedActor create(SimClient client) {
    String key = world.chance(0.45) ? client.caller().mintKey() : "actor-" + actors.size();
    actors.add(new TrackedActor(key, world.chance(0.25)));
    return actors.getLast();
  }

  SentCall append(TrackedActor actor, SimClient client, boolean moveHere) {
    long tag = ++lastTag;
    Request request = moving(actor, actor.append(tag), moveHere);
    if (deployment.get().lost(client.region())) {
      actor.sentInLostRegion.add(tag);
    }
    SentCall call = new SentCall(actor, client);
    Consumer<Answer> listener = listen(call, request, Source.UPDATE, tag);
    updates.add(call);
    if (world.chance(0.3)) {
      client.caller().call(request, listener);
      return call;
    }
    CallId id =
        actor.multi || world.chance(0.6)
            ? CallId.named("update-" + tag)
            : CallId.numbered(1 + world.random().nextInt(NUMBERING_CLIENTS), tag);
    if (!deployment.get().lost(client.region())) {
      repeatables.add(new Repeatable(actor, tag, id, client));
    }
    client.caller().call(request, id, 0, listener);
    return call;
  }

  /** The id of a multi-instance actor's update holds only in the region that it was sent in. */
  SentCall repeat(Repeatable update, SimClient client, boolean moveHere) {
    Request request = moving(update.actor(), update.actor().append(update.tag()), moveHere);
    SentCall call = new SentCall(update.actor(), client);
    if (client.process().alive()) {
      client
          .caller()
          .call(request, update.id(), 0, listen(call, request, Source.REPEAT, update.tag()));
    }
    return call;
  }

  private void startTask(TrackedActor own, SimClient client) {
    List<TrackedActor> singles = inUse.stream().filter(it -> !it.multi && it != own).toList();
    List<TrackedActor> multis = inUse.stream().filter(it -> it.multi).toList();
    if (!own.multi
        && !singles.isEmpty()
        && !multis.isEmpty()
        && !deployment.get().lost(client.region())) {
      tasks.add(new RelayTask(List.of(own, pick(singles), pick(multis)), lastTag + 1));
      lastTag += 3;
      runTask(tasks.getLast(), client, Source.UPDATE);
    }
  }

  private void runTask(RelayTask task, SimClient client, Source source) {
    SimRegion region = client.region();
    if (region.destroyed() || deployment.get().lost(region)) {
      return;
    }
    List<TrackedActor> on = task.actors();
    Request request =
        SingleProbeRef.Requests.relay(on.get(0).key, task.firstTag(), on.get(1).key, on.get(2).key)
            .withIdempotencyKey("task-" + task.firstTag());
    long sentMs = world.millis();
    world.trace(
        () ->
            "CALL %s of task %d on %s from %s"
                .formatted(source, task.firstTag(), on, region.name()));
    Consumer<Answer> listener =
        answer -> {
          world.trace(
              () ->
                  "ANSWER %s of task %d: %s".formatted(source, task.firstTag(), describe(answer)));
          if (!deployment.get().lost(region)
              && answer instanceof Answer.Confirmed it
              && it.result() instanceof byte[] result) {
            List<?> sights = (List<?>) ((TypedMethod<?>) request.method()).decode(result);
            for (int i = 0; i < on.size(); i++) {
              List<Long> log = ((Sight) sights.get(i)).log();
              on.get(i)
                  .shown
                  .add(
                      new ShownLog(
                          source, task.firstTag() + i, region.name(), sentMs, world.millis(), log));
            }
          }
        };
    client.caller().call(request, listener);
  }

  SentCall read(TrackedActor actor, SimClient client, View view) {
    Request request = actor.multi ? actor.look().withView(view) : actor.look();
    SentCall call = new SentCall(actor, client);
    Source source = view == View.LATEST ? Source.LATEST_READ : Source.CACHED_READ;
    client.caller().call(request, listen(call, request, source, 0));
    return call;
  }

  private static Request moving(TrackedActor actor, Request request, boolean moveHere) {
    return moveHere && !actor.multi ? request.withMoveHere() : request;
  }

  private Consumer<Answer> listen(SentCall call, Request request, Source source, long tag) {
    long sentMs = world.millis();
    String region = call.client.region().name();
    boolean fenced = deployment.get().fencedAt(call.client.region(), sentMs);
    world.trace(
        () ->
            "CALL %s %d of %s from %s%s"
                .formatted(
                    source, tag, call.actor, region, request.moveHere() ? ", move here" : ""));
    return answer -> {
      call.answer = answer;
      world.trace(
          () ->
              "ANSWER %s %d of %s in %s: %s"
                  .formatted(source, tag, call.actor, region, describe(answer)));
      if (fenced) {
        world.count("recovery: a fenced region is called");
        // A copy still tells what it had heard before, as in any cut: its view, and old verdicts.
        if (answer instanceof Answer.Confirmed && (source.upToDate() || !call.actor.multi)) {
          call.actor.confirmedWhenFenced.add(
              "%s %d, sent in %s at %d ms".formatted(source, tag, region, sentMs));
        }
      }
      // Until it is fenced, a region that is cut off confirms what the operator has given up.
      if (deployment.get().lost(call.client.region())) {
        return;
      }
      if (answer instanceof Answer.Confirmed it && it.result() != null) {
        call.actor.shown.add(
            new ShownLog(source, tag, region, sentMs, world.millis(), logIn(request, it)));
      } else if (answer instanceof Answer.Tentative it
          && it.receipt() != null
          && source == Source.UPDATE) {
        issued.add(new Issued(call.actor, tag, call.client.region(), it.receipt().token()));
      } else if (answer instanceof Answer.Rejected && tag != 0) {
        call.actor.rejected.add(tag);
      }
    };
  }

  private static String describe(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> "confirmed at version " + it.version();
      case Answer.Tentative _ -> "tentative";
      default -> answer.toString();
    };
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
