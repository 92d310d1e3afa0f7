package dev.tern.testkit.rooms;

import dev.tern.api.Events;
import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One room as its players reach it, and what they have done and heard there. */
final class PlayedRoom {
  private static final long OPEN = Long.MAX_VALUE / 2;

  /** One watch of presence. Its times are by the wall clock. */
  static final class Visit {
    final String player;
    final SimRegion from;
    final long beganMs;
    final Runnable close;

    /** When it was closed, or its player or his gateway fell silent. */
    long endedMs = OPEN;

    boolean fellSilent;

    Visit(String player, SimRegion from, long beganMs, Runnable close) {
      this.player = player;
      this.from = from;
      this.beganMs = beganMs;
      this.close = close;
    }

    @Override
    public String toString() {
      return "%s in %s from %d to %d%s"
          .formatted(player, from.name(), beganMs, endedMs, fellSilent ? ", silent" : "");
    }

    boolean hasEnded() {
      return endedMs != OPEN;
    }
  }

  final String key;
  SimRegion home;
  final boolean isMulti;
  final List<Visit> visits = new ArrayList<>();
  final List<List<Happening>> followed = new ArrayList<>();
  boolean moves;

  /** Whether its first region leaves the cluster. */
  boolean isEvacuated;

  boolean ticks;
  boolean changesItsHour;

  PlayedRoom(String key, SimRegion home, boolean isMulti) {
    this.key = key;
    this.home = home;
    this.isMulti = isMulti;
  }

  CompletableFuture<?> create() {
    if (ticks) {
      return isMulti ? multi(home).open() : single(home).open();
    }
    return isMulti ? multi(home).touch() : single(home).touch();
  }

  Visit attend(SimRegion from, String player, long nowMs) {
    return note(new Visit(player, from, nowMs, client(from).watch(attendance(player), _ -> {})));
  }

  Request attendance(String player) {
    return isMulti
        ? MultiRoomRef.Requests.attend(key, player)
        : SingleRoomRef.Requests.attend(key, player);
  }

  Visit note(Visit visit) {
    visits.add(visit);
    return visit;
  }

  void follow(SimRegion from) {
    List<Happening> heard = new ArrayList<>();
    followed.add(heard);
    MultiRoomRef copy = multi(from).withView(View.CONFIRMED);
    if (isMulti) {
      Events.follow(copy::happenings, copy.watching()::happenings, 0, (it, _) -> heard.add(it));
    } else {
      Events.follow(
          single(from)::happenings,
          single(from).watching()::happenings,
          0,
          (it, _) -> heard.add(it));
    }
  }

  void setPayout(SimRegion from, long atMs) {
    var _ = isMulti ? multi(from).setPayout(atMs) : single(from).setPayout(atMs);
  }

  void moveTo(SimRegion region) {
    var _ = single(region).moveHere().touch();
  }

  void tradeWith(PlayedRoom other) {
    var _ = single(home).trade(other.key);
  }

  CompletableFuture<Events<Happening>> read() {
    return isMulti ? multi(home).withView(View.LATEST).happenings(0) : single(home).happenings(0);
  }

  private SingleRoomRef single(SimRegion from) {
    return SingleRoomRef.of(client(from), key);
  }

  private MultiRoomRef multi(SimRegion from) {
    return MultiRoomRef.of(client(from), key);
  }

  private static Tern client(SimRegion region) {
    return region.clients().getFirst().caller();
  }
}
