package dev.tern.testkit.rooms;

import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import dev.tern.testkit.rooms.RoomChronicle.Occasion;
import java.util.List;
import java.util.function.Predicate;

/** Holds all that one room has published against what its players did, and the faults. */
record RoomAudit(PlayedRoom room, List<Happening> log, List<Trouble> troubles, long endMs) {
  /** Presence has its documented 7 to 12 s, and this much for links and alarms. */
  private static final long SLACK_MS = 1000;

  /** How long after a fault a lease may still run out for it. */
  private static final long AFTERMATH_MS = 8000;

  /** What a fault keeps from its region's watchers. */
  enum Reach {
    ONE_NODE,
    ALL_NODES,
    OTHER_REGIONS
  }

  /** One fault, by the wall clock. */
  record Trouble(SimRegion region, Reach reach, long fromMs, long toMs) {}

  void checkPresenceOf(String player) {
    List<Happening> turns = log.stream().filter(it -> it.player().equals(player)).toList();
    List<PlayedRoom.Visit> visits =
        room.visits.stream().filter(it -> it.player.equals(player)).toList();
    for (int i = 0; i < turns.size(); i++) {
      Happening turn = turns.get(i);
      require(
          "PresenceTakesTurns",
          turn.occasion() == (i % 2 == 0 ? Occasion.JOINED : Occasion.LEFT),
          turns);
      require(
          "WatchersStay",
          i % 2 == 0 || visits.stream().noneMatch(it -> keepsHimAt(it, turn.atMs())),
          List.of(turn, visits, troubles));
    }
    for (PlayedRoom.Visit visit : visits) {
      long goneByMs = goneByMs(visit);
      boolean isLast =
          visits.stream().noneMatch(it -> it.beganMs < goneByMs && goneByMs(it) > goneByMs);
      if (isLast && goneByMs < endMs && !troubled(visit.endedMs, goneByMs, _ -> true)) {
        require("LeaversGo", !isPresent(turns, goneByMs), List.of(visit, turns, visits, troubles));
      }
    }
    boolean watches = visits.stream().anyMatch(it -> it.endedMs > endMs);
    require(
        watches ? "WatchersStay" : "LeaversGo",
        isPresent(turns, endMs) == watches,
        player + " at the end");
  }

  void checkFollowers() {
    long settled = log.stream().filter(it -> it.atMs() < endMs - 3000).count();
    for (List<Happening> heard : room.followed) {
      int common = Math.min(heard.size(), log.size());
      require(
          "EventsComeOnce",
          common >= settled && heard.subList(0, common).equals(log.subList(0, common)),
          "a follower has " + heard.size() + " events of " + log.size());
    }
  }

  void checkTicks() {
    if (room.ticks) {
      long openedMs = timesOf(Occasion.OPENED).getFirst();
      List<Long> ticks = timesOf(Occasion.TICKED);
      long periods =
          ticks.stream().map(it -> (it - openedMs) / RoomChronicle.TICK_MS).distinct().count();
      require("TicksGoOn", periods == ticks.size(), "two ticks came in one period");
      long lately = ticks.stream().filter(it -> it > endMs - 20 * RoomChronicle.TICK_MS).count();
      require("TicksGoOn", lately >= 19, lately + " ticks came in the last 20 periods");
    }
  }

  void checkPayout(long dueMs) {
    List<Long> paid = timesOf(Occasion.PAID);
    int owed = timesOf(Occasion.PAYOUT_SET).stream().anyMatch(it -> it < dueMs) ? 1 : 0;
    require(
        "CalendarFiresOnce",
        (room.changesItsHour ? paid.size() <= owed : paid.size() == owed)
            && paid.stream().allMatch(it -> it >= dueMs),
        "it was paid at " + paid + " for " + dueMs);
  }

  private static long goneByMs(PlayedRoom.Visit visit) {
    return visit.endedMs + 12_000 + SLACK_MS;
  }

  /** No fault excuses the leave of one who watches in the actor's own region. */
  private boolean keepsHimAt(PlayedRoom.Visit visit, long atMs) {
    boolean mayBeAbroad = room.moves || room.isEvacuated || !visit.from.equals(room.home);
    Predicate<Trouble> cutsOff =
        it ->
            it.reach == Reach.OTHER_REGIONS
                || (it.reach == Reach.ALL_NODES && it.region.equals(visit.from));
    long heardByMs = visit.beganMs + 2 * SLACK_MS;
    return heardByMs < Math.min(atMs, visit.endedMs)
        && !troubled(visit.beganMs, heardByMs, it -> atMs < it.toMs + AFTERMATH_MS)
        && (atMs < visit.endedMs
            || (atMs < visit.endedMs + 7000 - SLACK_MS
                && !troubled(visit.endedMs, atMs, _ -> true)))
        && !(mayBeAbroad && troubled(atMs, atMs, cutsOff));
  }

  private boolean troubled(long fromMs, long toMs, Predicate<Trouble> which) {
    return troubles.stream()
        .filter(which)
        .anyMatch(it -> it.fromMs <= toMs && it.toMs + AFTERMATH_MS >= fromMs);
  }

  private static boolean isPresent(List<Happening> turns, long atMs) {
    return turns.stream().filter(it -> it.atMs() <= atMs).count() % 2 == 1;
  }

  private List<Long> timesOf(Occasion occasion) {
    return log.stream().filter(it -> it.occasion() == occasion).map(Happening::atMs).toList();
  }

  private void require(String invariant, boolean holds, Object evidence) {
    if (!holds) {
      throw new Violation(invariant, "in " + room.key + ": " + evidence);
    }
  }
}
