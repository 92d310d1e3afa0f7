package dev.tern.testkit.rooms;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import dev.tern.testkit.rooms.RoomChronicle.Occasion;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Guests who come and go in a few rooms, beside another workload whose regions leave, and are
 * promoted and restored. Whatever is taken back, each guest's coming and going take turns, and in
 * the end just those are present who watch.
 */
public final class GuestWorkload {
  private static final List<String> ROOMS = List.of("inn 0", "inn 1", "inn 2", "hall 0", "hall 1");
  private static final int GUESTS = 6;
  private static final long PATIENCE_MS = 60_000;

  /** Longer than any lease, so that one which nobody holds would show. */
  private static final long CALM_MS = 16_000;

  private final World world;
  private final Supplier<List<SimClient>> clients;
  private final List<Visit> visits = new ArrayList<>();
  private boolean running = true;

  /** {@code clients} gives those that can still be served. */
  public GuestWorkload(World world, Supplier<List<SimClient>> clients) {
    this.world = world;
    this.clients = clients;
    world.after(0, this::step);
  }

  /** A build that has the rooms beside these types. */
  public static Catalog beside(Collection<? extends ActorType<?>> types) {
    return new Catalog(
        Stream.<ActorType<?>>concat(
                types.stream(), Stream.of(SingleRoomType.INSTANCE, MultiRoomType.INSTANCE))
            .toList());
  }

  /** Call this once the faults are over. */
  public void audit() {
    running = false;
    List<SimClient> left = clients.get();
    List.copyOf(visits).stream().filter(it -> !left.contains(it.client)).forEach(Visit::end);
    world.runForMs(CALM_MS);
    List<List<Happening>> logs = ROOMS.stream().map(this::settledLogOf).toList();
    world.runForMs(CALM_MS);
    if (!ROOMS.stream().map(this::settledLogOf).toList().equals(logs)) {
      throw new Violation("WatchersStay", "a guest left or joined while nothing happened");
    }
    world.count("guests: audited");
  }

  private void step() {
    if (!running) {
      return;
    }
    world.after(world.random().nextLong(2000 * World.MS), this::step);
    if (clients.get().isEmpty()) {
      return;
    }
    SimClient client = any(clients.get());
    if (world.chance(0.1)) {
      client.caller().call(SingleRoomRef.Requests.touch(ROOMS.getFirst()).withMoveHere(), _ -> {});
    } else if (visits.size() > world.random().nextInt(4, 30)) {
      any(visits).end();
    } else {
      visits.add(new Visit(client, any(ROOMS), "guest " + world.random().nextInt(GUESTS)));
    }
  }

  private List<Happening> settledLogOf(String room) {
    Set<String> watching = new TreeSet<>();
    for (Visit visit : visits) {
      if (visit.room.equals(room)) {
        watching.add(visit.guest);
      }
    }
    for (long untilMs = world.millis() + PATIENCE_MS; ; world.runForMs(2000)) {
      List<Answer> answers = new ArrayList<>();
      Request read =
          isMulti(room)
              ? MultiRoomRef.Requests.happenings(room, 0).withView(View.LATEST)
              : SingleRoomRef.Requests.happenings(room, 0);
      any(clients.get()).caller().call(read, answers::add);
      world.runUntil(() -> !answers.isEmpty(), PATIENCE_MS);
      Object found = answers;
      if (!answers.isEmpty() && answers.getFirst() instanceof Answer.Confirmed it) {
        List<Happening> log =
            SingleRoomType.HAPPENINGS.decode(Objects.requireNonNull(it.result())).events();
        found = presentAfter(log);
        if (found.equals(watching)) {
          return log;
        }
      }
      if (world.millis() > untilMs) {
        throw new Violation("LeaversGo", room + " has " + found + ", and not " + watching);
      }
    }
  }

  private static Set<String> presentAfter(List<Happening> log) {
    Set<String> present = new TreeSet<>();
    for (Happening it : log) {
      if (!(it.occasion() == Occasion.JOINED
          ? present.add(it.player())
          : present.remove(it.player()))) {
        throw new Violation("PresenceTakesTurns", it + " in " + log);
      }
    }
    return present;
  }

  private static boolean isMulti(String room) {
    return room.startsWith("hall");
  }

  private <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private final class Visit {
    final SimClient client;
    final String room;
    final String guest;
    private Runnable stop;

    Visit(SimClient client, String room, String guest) {
      this.client = client;
      this.room = room;
      this.guest = guest;
      this.stop = watch();
    }

    private Runnable watch() {
      Request attend =
          isMulti(room)
              ? MultiRoomRef.Requests.attend(room, guest)
              : SingleRoomRef.Requests.attend(room, guest);
      return client.caller().watch(attend, this::take);
    }

    private void take(Answer answer) {
      if (answer.equals(WatchCursor.UNDONE) && visits.contains(this)) {
        world.count("guests: a watch was told to start again");
        stop = watch();
      } else if (answer instanceof Answer.Refused it && it.cause() == Answer.Cause.REGION_LEAVING) {
        visits.remove(this);
      }
    }

    void end() {
      visits.remove(this);
      stop.run();
    }
  }
}
