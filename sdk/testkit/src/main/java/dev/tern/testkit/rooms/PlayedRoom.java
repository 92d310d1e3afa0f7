package dev.tern.testkit.rooms;

import dev.tern.api.Events;
import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.api.Watch;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One room as its players reach it, and what they have done and heard there. */
final class PlayedRoom {
  /** One watch of presence. Its times are by the wall clock. */
  static final class Visit {
    final String player;
    final SimRegion from;
    final long beganMs;
    final Watch watch;
    long endedMs = Long.MAX_VALUE / 2;

    Visit(String player, SimRegion from, long beganMs, Watch watch) {
      this.player = player;
      this.from = from;
      this.beganMs = beganMs;
      this.watch = watch;
    }
  }

  final String key;
  final SimRegion home;
  final boolean isMulti;
  final List<Visit> visits = new ArrayList<>();
  final List<List<Happening>> followed = new ArrayList<>();
  boolean moves;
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
    Watch watch =
        isMulti
            ? multi(from).watching().attend(player, _ -> {})
            : single(from).watching().attend(player, _ -> {});
    visits.add(new Visit(player, from, nowMs, watch));
    return visits.getLast();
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
