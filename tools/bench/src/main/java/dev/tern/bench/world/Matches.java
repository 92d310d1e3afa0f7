package dev.tern.bench.world;

import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/**
 * Every match of the run and who sits in it. Each region fills one match at a time. The matches
 * under way at the start are stored ones while those last; all others get minted keys.
 */
final class Matches {
  private static final int NONE = -1;

  private final Workload.Groups groups;
  private final int roster;
  private final ActorPopulation stored;
  private final int firstMinted;
  private final int runMs;
  private final SplittableRandom random;
  private final Shares evenly;
  private final int[] storedUsed;
  private final int[] filling;
  private final PriorityQueue<Ending> endings = new PriorityQueue<>();

  // By match.
  private final IntArrayList actors = new IntArrayList();
  private final IntArrayList endsMs = new IntArrayList();
  private final IntArrayList seatsTaken = new IntArrayList();

  // By seat, which is a match's number times the roster plus a place in it.
  private final IntArrayList sitters = new IntArrayList();
  private final IntArrayList nextSeats = new IntArrayList();

  // By session.
  private final IntArrayList firstSeats = new IntArrayList();
  private final IntArrayList lastSeats = new IntArrayList();

  private final IntArrayList mintedHosts = new IntArrayList();

  private record Ending(int atMs, int match) implements Comparable<Ending> {
    @Override
    public int compareTo(Ending other) {
      return atMs != other.atMs
          ? Integer.compare(atMs, other.atMs)
          : Integer.compare(match, other.match);
    }
  }

  Matches(Workload workload, ActorPopulation stored, int firstMinted) {
    this.groups = workload.groups();
    this.roster = groups.matchRoster();
    this.stored = stored;
    this.firstMinted = firstMinted;
    this.runMs = workload.durationMs();
    this.random = new RandomStreams(workload.seed()).of("matches");
    this.evenly = new Shares(Collections.nCopies(workload.regions().size(), 1.0));
    this.storedUsed = new int[workload.regions().size()];
    this.filling = new int[workload.regions().size()];
    Arrays.fill(filling, NONE);
  }

  /**
   * Seats a session, which is either the newest or one whose match has ended.
   *
   * @param hosts the regions that can take a guest now
   * @param timeMs negative for the sessions that are there from the start
   */
  void seat(int session, int region, int hosts, int timeMs) {
    int others = hosts & ~(1 << region);
    int host =
        others != 0 && random.nextDouble() < groups.matchRemoteShare()
            ? evenly.draw(others, random)
            : region;
    if (filling[host] == NONE
        || seatsTaken.getInt(filling[host]) == roster
        || endsMs.getInt(filling[host]) <= timeMs) {
      filling[host] = open(host, timeMs);
    }
    int match = filling[host];
    int seat = match * roster + seatsTaken.getInt(match);
    seatsTaken.set(match, seatsTaken.getInt(match) + 1);
    sitters.set(seat, session);
    if (session == firstSeats.size()) {
      firstSeats.add(seat);
      lastSeats.add(seat);
    } else {
      nextSeats.set(lastSeats.set(session, seat), seat);
    }
  }

  /** Ends the matches that are due, and hands over the sessions that sat in them. */
  void endDue(int timeMs, IntConsumer unseated) {
    while (!endings.isEmpty() && endings.element().atMs() <= timeMs) {
      int match = endings.remove().match();
      for (int place = 0; place < seatsTaken.getInt(match); place++) {
        unseated.accept(sitters.getInt(match * roster + place));
      }
    }
  }

  int matchOf(int session, int timeMs) {
    int seat = firstSeats.getInt(session);
    while (endsMs.getInt(seat / roster) <= timeMs && nextSeats.getInt(seat) != NONE) {
      seat = nextSeats.getInt(seat);
    }
    return seat / roster;
  }

  int actor(int match) {
    return actors.getInt(match);
  }

  /** The session in a place, counted round and round the seats that are taken. */
  int sitter(int match, int place) {
    return sitters.getInt(match * roster + place % seatsTaken.getInt(match));
  }

  int minted() {
    return mintedHosts.size();
  }

  int hostOfMinted(int actor) {
    return mintedHosts.getInt(actor - firstMinted);
  }

  private int open(int host, int timeMs) {
    int match = actors.size();
    if (timeMs < 0 && storedUsed[host] < stored.live(host)) {
      actors.add(stored.first(host) + storedUsed[host]++);
    } else {
      actors.add(firstMinted + mintedHosts.size());
      mintedHosts.add(host);
    }
    double lifeS = groups.matchLifeS().draw(random) * (timeMs < 0 ? random.nextDouble() : 1);
    int endMs = Math.max(timeMs, 0) + 1 + Timeline.millis(Math.min(lifeS, runMs / 1000.0));
    endsMs.add(endMs);
    if (endMs < runMs) {
      endings.add(new Ending(endMs, match));
    }
    seatsTaken.add(0);
    for (int place = 0; place < roster; place++) {
      sitters.add(NONE);
      nextSeats.add(NONE);
    }
    return match;
  }
}
