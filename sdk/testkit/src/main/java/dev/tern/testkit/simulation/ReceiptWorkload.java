package dev.tern.testkit.simulation;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.simulation.MonotonicReads.Reader;
import dev.tern.testkit.simulation.TrackedUpdate.Asking;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Clients that update a few probes, repeat their keys, ask after receipts, and come and go. */
final class ReceiptWorkload {
  /** Enough for a heavy push. */
  private static final int FLOOD_CALLS = 80;

  final RegionTurnover turnover;
  final MonotonicReads reads = new MonotonicReads();
  final List<ProbedActor> subjects = new ArrayList<>();
  final List<TrackedUpdate> updates = new ArrayList<>();

  /** Those that have not closed or crashed. */
  private final List<SimClient> clients = new ArrayList<>();

  private final World world;
  private final double gapMs;
  private final double keyedShare;
  private final double playerShare;
  private int floodsLeft;

  ReceiptWorkload(SimCluster cluster) {
    this.world = cluster.world();
    this.turnover = new RegionTurnover(cluster, this::connectSome, this::killClients);
    this.gapMs = 25 << world.random().nextInt(3);
    this.keyedShare = world.random().nextDouble(0.6);
    this.playerShare = world.random().nextBoolean() ? 0 : world.random().nextDouble(0.5);
    this.floodsLeft = world.random().nextInt(4);
    for (int i = world.random().nextInt(1, 4); i > 0; i--) {
      subjects.add(new ProbedActor(Instances.MULTI, "m" + world.random().nextInt(100) + "-" + i));
    }
    subjects.add(new ProbedActor(Instances.SINGLE, "s" + world.random().nextInt(100)));
  }

  List<SimClient> clients() {
    return clients.stream().filter(SimClient::connected).toList();
  }

  /** Those too that have yet to learn their region. */
  List<SimClient> running() {
    return clients.stream().filter(it -> it.process().alive()).toList();
  }

  boolean isOpen(SimClient client) {
    return clients.contains(client) && client.process().alive();
  }

  /** Half the clients have so small a window that they are busy after a verdict or two. */
  SimClient connect(SimRegion region) {
    CallerSettings settings = CallerSettings.defaults().withObserver(reads::attemptEnded);
    if (world.random().nextBoolean()) {
      settings = settings.withBounds(settings.maxOutstanding(), 512 * world.random().nextInt(1, 3));
    }
    clients.add(region.connect(settings));
    return clients.getLast();
  }

  /** Closes or kills a client, whatever it has open, and starts another in its place. */
  void replace(SimClient client) {
    if (!clients.remove(client) || !client.process().alive()) {
      return;
    }
    boolean closes = world.chance(0.7);
    world.trace(() -> "FAULT " + client.process() + (closes ? " closes" : " crashes"));
    if (client.caller().tentative() > 0) {
      world.count("client " + (closes ? "closed" : "crashed") + " with updates open");
    }
    if (closes) {
      client.caller().close();
    }
    world.after(closes ? 5 * World.MS : 0, client.process()::kill);
    connect(turnover.latest(client.region().name()));
  }

  void runUntilMs(long endMs) {
    long gapNanos = (long) (world.random().nextExponential() * gapMs * World.MS);
    if (world.nanos() + gapNanos < endMs * World.MS) {
      world.after(
          gapNanos,
          () -> {
            withAny(clients(), this::step);
            runUntilMs(endMs);
          });
    }
  }

  /** Makes a few updates at once, or now and then very many. */
  void burst(SimClient client) {
    ProbedActor subject = pick(subjects);
    boolean flood = floodsLeft > 0 && subject.multi() && world.chance(0.3);
    floodsLeft -= flood ? 1 : 0;
    for (int i = flood ? FLOOD_CALLS : world.random().nextInt(1, 5); i > 0; i--) {
      update(client, subject, !flood && world.chance(keyedShare));
    }
  }

  /** Makes very many updates, and acts once the last has its verdict, if that is within 2 s. */
  void floodThen(SimClient client, Runnable action) {
    for (int i = 0; i < FLOOD_CALLS; i++) {
      update(client, subjects.getFirst(), false);
    }
    awaitVerdict(updates.getLast(), world.millis() + 2000, action);
  }

  void readAll(SimClient client) {
    if (isOpen(client)) {
      subjects.forEach(it -> reads.read(new Reader(client, null), it, look(it, View.CONFIRMED)));
    }
  }

  /** Makes the update's call again, if its key is promised to hold in the client's region. */
  void repeat(SimClient client, TrackedUpdate update) {
    if (mayRepeat(client, update)) {
      if (update.subject.multi() && !client.region().name().equals(update.home)) {
        world.count("key repeated at an heir");
      }
      if (update.decidedIn == null) {
        update.home = client.region().name();
      }
      call(client, update);
    }
  }

  /** Repeats a key that nobody has heard a verdict on at an heir, a namesake or both. */
  void repeatAtHolders(TrackedUpdate update, List<SimClient> holders) {
    if (update.keyed() && update.decidedIn == null && update.youngAt(world.millis())) {
      world.count("undecided key repeated at an heir or a namesake");
      holders.stream().filter(_ -> world.chance(0.7)).forEach(it -> call(it, update));
    }
  }

  /** Sends keys that never reached a region to its heir and to its namesake, side by side. */
  void sendToBoth(SimClient atHeir, SimClient atNamesake) {
    for (int i = world.random().nextInt(1, 4); i > 0; i--) {
      world.count("key sent to an heir and a namesake");
      update(atHeir, subjects.getFirst(), true);
      call(atNamesake, updates.getLast());
      world.runForMs(world.random().nextLong(200));
    }
  }

  Asking inquire(SimClient client, TrackedUpdate update, UpdateReceipt receipt) {
    Asking asking = begin(client, update, true);
    client.caller().inquire(receipt.token(), answer -> hear(update, asking, answer));
    return asking;
  }

  <T> void withAny(List<T> choices, Consumer<T> action) {
    if (!choices.isEmpty()) {
      action.accept(pick(choices));
    }
  }

  static Request look(ProbedActor subject, View view) {
    return subject.multi()
        ? MultiProbeRef.Requests.look(subject.key()).withView(view)
        : SingleProbeRef.Requests.look(subject.key());
  }

  private void awaitVerdict(TrackedUpdate update, long untilMs, Runnable action) {
    if (world.millis() >= untilMs) {
      return;
    }
    if (update.decidedIn != null) {
      action.run();
    } else {
      world.after(5 * World.MS, () -> awaitVerdict(update, untilMs, action));
    }
  }

  private void connectSome(SimRegion region) {
    for (int i = world.random().nextInt(1, 3); i > 0; i--) {
      connect(region);
    }
  }

  private void killClients(String region) {
    clients.stream()
        .filter(it -> it.region().name().equals(region))
        .forEach(it -> it.process().kill());
  }

  private void step(SimClient client) {
    switch (world.random().nextInt(10)) {
      case 0, 1, 2 -> update(client, pick(subjects), world.chance(keyedShare));
      case 3 -> burst(client);
      case 4, 5 -> withAny(matching(it -> mayRepeat(client, it)), it -> repeat(client, it));
      case 6 ->
          withAny(
              matching(it -> it.receipt != null),
              it -> inquire(client, it, Objects.requireNonNull(it.receipt)));
      default -> {
        ProbedActor subject = pick(subjects);
        reads.read(new Reader(client, null), subject, look(subject, pick(List.of(View.values()))));
      }
    }
  }

  private void update(SimClient client, ProbedActor subject, boolean keyed) {
    long tag = updates.size() + 1L;
    boolean picky = world.chance(0.2);
    Request request;
    if (subject.multi()) {
      request =
          picky
              ? MultiProbeRef.Requests.appendIfEven(subject.key(), tag, 0)
              : MultiProbeRef.Requests.append(subject.key(), tag, 0);
    } else {
      request = SingleProbeRef.Requests.append(subject.key(), tag, 0);
      request = picky ? request.withMoveHere() : request;
    }
    int region = client.routes().region();
    if (!keyed && region != 0 && world.chance(playerShare)) {
      int player = world.random().nextInt(1, 100);
      NumberedKey key =
          tag % 4 == 0 ? new NumberedKey(region, player, tag, 1) : client.keyOfPlayer(player, tag);
      request = request.withIdempotencyKey(key.text());
    } else if (keyed) {
      request = request.withIdempotencyKey("key-" + tag);
    }
    updates.add(new TrackedUpdate(subject, tag, request, client.region().name(), world.millis()));
    call(client, updates.getLast());
  }

  /** A key that has no verdict may move to an heir only if its own region will never be back. */
  boolean mayRepeat(SimClient client, TrackedUpdate update) {
    if (update.numberedByPlayer()) {
      // Where its number is not known, the repeat must be left in doubt.
      return update.youngAt(world.millis());
    }
    if (!update.keyed() || !update.youngAt(world.millis())) {
      return false;
    }
    SimRegion region = turnover.latest(client.region().name());
    if (!update.subject.multi()) {
      return true;
    }
    return update.decidedIn instanceof SimRegion knowing
        ? turnover.hasKeysOf(region, knowing)
        : region.name().equals(update.home) || region == turnover.finalHeir(update.home);
  }

  private void call(SimClient client, TrackedUpdate update) {
    Asking asking = begin(client, update, false);
    UpdateStream socket = update.cameBySocket(asking) ? client.caller().newStream() : null;
    Reader reader = new Reader(client, socket);
    Consumer<Answer> listener =
        answer -> {
          hear(update, asking, answer);
          if (answer instanceof Answer.Confirmed it) {
            confirmed(update, reader, it.version());
          }
        };
    if (socket != null) {
      client.callFresh(update.request, socket, listener);
    } else {
      client.caller().call(update.request, listener);
    }
  }

  /** A socket makes one update, and then reads: at once, and at some time in the next seconds. */
  private void confirmed(TrackedUpdate update, Reader reader, long version) {
    boolean byOwnCopy = !update.keyed() && update.receipt != null;
    reads.told(reader, update.subject, version, byOwnCopy ? update.receipt.region() : 0);
    if (reader.socket() != null) {
      Runnable read =
          () -> {
            if (isOpen(reader.client())) {
              world.count("read through a socket that had a verdict");
              reads.read(
                  reader, update.subject, look(update.subject, pick(List.of(View.values()))));
            }
          };
      world.after(0, read);
      world.after(world.random().nextLong(5000) * World.MS, read);
    }
  }

  private Asking begin(SimClient client, TrackedUpdate update, boolean inquiry) {
    Asking asking = new Asking(client, inquiry, world.millis(), new ArrayList<>(2));
    update.askings.add(asking);
    world.trace(() -> "CALL " + update.subject + " tag " + update.tag + ": " + asking);
    return asking;
  }

  private void hear(TrackedUpdate update, Asking asking, Answer answer) {
    SimClient client = asking.client();
    asking.heard().add(new ObservedAnswer(world.nanos(), answer, null));
    world.trace(() -> "HEARD " + update.subject + " tag " + update.tag + ": " + asking);
    if (receiptIn(answer) instanceof UpdateReceipt receipt && update.receipt == null) {
      update.receipt = receipt;
    }
    if (TrackedUpdate.isVerdict(answer) && update.decidedIn == null && !asking.inquiry()) {
      update.decidedIn = turnover.latest(client.region().name());
    }
  }

  private static @Nullable UpdateReceipt receiptIn(Answer answer) {
    return answer instanceof Answer.Tentative it ? (UpdateReceipt) it.receipt() : null;
  }

  private List<TrackedUpdate> matching(Predicate<TrackedUpdate> wanted) {
    return updates.stream().filter(wanted).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }
}
