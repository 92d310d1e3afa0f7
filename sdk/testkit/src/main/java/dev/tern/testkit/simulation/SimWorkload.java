package dev.tern.testkit.simulation;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.Intent.Rule;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Clients that call a few probes at random, open loop. The seed draws the mix. */
final class SimWorkload {
  private static final int MAX_SUBJECTS = 24;
  private static final int PLAYERS = 40;

  /** Enough that a copy rebases its view in the background. */
  private static final int FLOOD_CALLS = 150;

  private static final int[] PADDING_BYTES = {16, 300, 5_000, 40_000};

  /** A call under an idempotency key, which any client may make again. */
  private record Named(Predicate<SimClient> holdsFor, Consumer<SimClient> call) {}

  private final World world;
  private final HistoryRecorder recorder;
  private final List<SimClient> clients = new ArrayList<>();

  /** Clients that only read. A write would soon tell a deposed host that it has been replaced. */
  private final List<SimClient> spectators = new ArrayList<>();

  private final List<ProbedActor> subjects = new ArrayList<>();
  private final List<Named> named = new ArrayList<>();

  /** Each kind of step appears as often as its weight, which may be zero. */
  private final List<Consumer<SimClient>> steps = new ArrayList<>();

  private final double gapMs;
  private final int maxSubjects;
  private final double moveShare;
  private final double namedShare;
  private final double numberedKeyShare;
  private final double paddedShare;
  private final boolean crowded;
  private int floodsLeft;
  private int oversizedLeft;
  private long lastTag;
  private int lastName;

  SimWorkload(World world, HistoryRecorder recorder, int magnitude) {
    this.world = world;
    this.recorder = recorder;
    this.gapMs = (double) (20L << world.random().nextInt(3)) / magnitude;
    this.maxSubjects = MAX_SUBJECTS * magnitude;
    this.moveShare = share();
    this.namedShare = share();
    this.numberedKeyShare = share();
    this.paddedShare = share();
    this.crowded = world.random().nextBoolean();
    this.floodsLeft = world.chance(0.1) ? 2 : 0;
    this.oversizedLeft = world.chance(0.05) ? 2 : 0;
    addSteps(6, this::append);
    addSteps(4, this::read);
    for (Consumer<SimClient> step :
        List.<Consumer<SimClient>>of(
            this::burst, this::repeat, this::relay, this::inquire, this::race, this::mint)) {
      addSteps(world.random().nextInt(2), step);
    }
    for (Instances instances : Instances.values()) {
      for (int i = world.random().nextInt(1, 4) * magnitude; i > 0; i--) {
        newSubject(instances);
      }
    }
  }

  /** The clients that are running and know their region. */
  List<SimClient> clients() {
    return clients.stream().filter(SimClient::connected).toList();
  }

  void connect(SimRegion region) {
    for (int i = world.random().nextInt(1, 3); i > 0; i--) {
      clients.add(recorder.connect(region));
      if (i > 1 && world.random().nextBoolean()) {
        spectators.add(clients.getLast());
      }
    }
  }

  /** Keeps calling until the time is up. */
  void runUntilMs(long endMs) {
    long gapNanos = (long) (world.random().nextExponential() * gapMs * World.MS);
    if (world.nanos() + gapNanos < endMs * World.MS) {
      world.after(
          gapNanos,
          () -> {
            List<SimClient> connected = clients();
            if (!connected.isEmpty()) {
              SimClient client = pick(connected);
              if (spectators.contains(client)) {
                read(client);
              } else {
                pick(steps).accept(client);
              }
            }
            runUntilMs(endMs);
          });
    }
  }

  /**
   * Now and then, makes so many calls at once in a region that a slow host there must shed some.
   */
  void rush(SimRegion region) {
    List<SimClient> local = clients().stream().filter(it -> it.region() == region).toList();
    if (!local.isEmpty() && world.chance(0.3)) {
      SimClient client = pick(local);
      for (int i = 0; i < FLOOD_CALLS; i++) {
        if (i % 4 == 0 && !spectators.contains(client)) {
          append(client);
        } else {
          read(client);
        }
      }
    }
  }

  long nextTag() {
    return ++lastTag;
  }

  private void read(SimClient client) {
    ProbedActor subject = pick(subjects);
    recorder.read(client, subject, pick(List.of(View.values())), maybeMove(subject));
  }

  private void append(SimClient client) {
    append(client, pick(subjects));
  }

  private void append(SimClient client, ProbedActor subject) {
    int draw = world.random().nextInt(10);
    Rule rule = draw == 0 ? Rule.NEVER : draw == 1 ? Rule.IF_EVEN : Rule.ALWAYS;
    if (oversizedLeft > 0 && world.chance(0.02)) {
      oversizedLeft--;
      rule = Rule.TOO_LARGE;
    }
    long ifVersion = draw == 2 ? latestHeard(subject) : Request.ANY_VERSION;
    int padding =
        world.chance(paddedShare) ? PADDING_BYTES[world.random().nextInt(PADDING_BYTES.length)] : 0;
    Intent.Append append = new Intent.Append(nextTag(), rule, ifVersion, padding);
    if (world.chance(numberedKeyShare)) {
      appendAsPlayer(client, subject, append);
    } else if (world.chance(namedShare)) {
      callNamed(
          client,
          subject.multi(),
          by ->
              recorder.append(
                  by,
                  subject,
                  append,
                  it -> maybeMove(subject).apply(it).withIdempotencyKey("call-" + append.tag())));
    } else {
      recorder.append(client, subject, append, maybeMove(subject));
    }
  }

  /** Any client may stand for the gateway that the player has reconnected to. */
  private void appendAsPlayer(SimClient client, ProbedActor subject, Intent.Append append) {
    int region = client.routes().region();
    int player = world.random().nextInt(1, PLAYERS);
    // One key in four is an older client's, which names no page.
    String key =
        (append.tag() % 4 == 0
                ? new NumberedKey(region, player, append.tag(), 1)
                : client.keyOfPlayer(player, append.tag()))
            .text();
    named.add(
        new Named(
            by -> !subject.multi() || by.routes().region() == region,
            by ->
                recorder.append(
                    by,
                    subject,
                    append,
                    it -> maybeMove(subject).apply(it).withIdempotencyKey(key))));
    world.count("update under a numbered key");
    named.getLast().call().accept(client);
  }

  private void burst(SimClient client) {
    ProbedActor subject = pick(subjects);
    boolean flood = floodsLeft > 0 && subject.multi() && world.chance(0.2);
    floodsLeft -= flood ? 1 : 0;
    for (int i = flood ? FLOOD_CALLS : world.random().nextInt(2, 10); i > 0; i--) {
      append(client, subject);
    }
  }

  private void relay(SimClient client) {
    long tag = lastTag + 1;
    lastTag += 3;
    String key = pick(Instances.SINGLE).key();
    String single = pick(Instances.SINGLE).key();
    String multi = pick(Instances.MULTI).key();
    if (world.chance(namedShare)) {
      callNamed(
          client,
          true,
          by ->
              recorder.relay(
                  by, tag, key, single, multi, it -> it.withIdempotencyKey("task-" + tag)));
    } else {
      recorder.relay(client, tag, key, single, multi, UnaryOperator.identity());
    }
  }

  /** Ids of updates to multi-instance actors hold only within the region that took them. */
  private void callNamed(SimClient client, boolean regional, Consumer<SimClient> call) {
    named.add(
        new Named(by -> !regional || by.region().name().equals(client.region().name()), call));
    call.accept(client);
  }

  private void repeat(SimClient client) {
    List<Named> allowed = named.stream().filter(it -> it.holdsFor().test(client)).toList();
    if (!allowed.isEmpty()) {
      (world.random().nextBoolean() ? allowed.getLast() : pick(allowed)).call().accept(client);
    }
  }

  private void inquire(SimClient client) {
    List<HistoryRecorder.Issued> own =
        recorder.receipts().stream()
            .filter(it -> it.region().equals(client.region().name()))
            .toList();
    if (!own.isEmpty()) {
      recorder.inquire(client, world.random().nextBoolean() ? own.getLast() : pick(own));
    }
  }

  /** Every client uses one new name at once. */
  private void race(SimClient first) {
    if (subjects.size() < maxSubjects && world.chance(0.3)) {
      ProbedActor subject = newSubject(world.chance(0.25) ? Instances.MULTI : Instances.SINGLE);
      clients().forEach(client -> append(client, subject));
    } else {
      append(first);
    }
  }

  private void mint(SimClient client) {
    if (subjects.size() < maxSubjects && world.chance(0.3)) {
      subjects.add(
          new ProbedActor(
              world.chance(0.25) ? Instances.MULTI : Instances.SINGLE, client.caller().mintKey()));
    }
    append(client, subjects.getLast());
  }

  /**
   * In a crowded run all plain names fall in four shards, so that actors share batches and
   * outboxes.
   */
  private ProbedActor newSubject(Instances instances) {
    int type =
        instances == Instances.MULTI ? MultiProbeType.INSTANCE.id() : SingleProbeType.INSTANCE.id();
    String key;
    do {
      lastName += world.random().nextInt(1, 100);
      key = "k" + lastName;
    } while (crowded && ActorId.of(type, key).shard() % 256 != 0);
    subjects.add(new ProbedActor(instances, key));
    return subjects.getLast();
  }

  private long latestHeard(ProbedActor subject) {
    long version = 0;
    for (Operation operation : recorder.operations().getOrDefault(subject, List.of())) {
      for (ObservedAnswer heard : operation.heard()) {
        version =
            heard.answer() instanceof Answer.Confirmed it
                ? Math.max(version, it.version())
                : version;
      }
    }
    return version;
  }

  private UnaryOperator<Request> maybeMove(ProbedActor subject) {
    return !subject.multi() && world.chance(moveShare)
        ? Request::withMoveHere
        : UnaryOperator.identity();
  }

  private void addSteps(int weight, Consumer<SimClient> step) {
    for (int i = 0; i < weight; i++) {
      steps.add(step);
    }
  }

  private double share() {
    return world.chance(0.3) ? 0 : world.random().nextDouble(0.5);
  }

  private ProbedActor pick(Instances instances) {
    return pick(subjects.stream().filter(it -> it.instances() == instances).toList());
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
