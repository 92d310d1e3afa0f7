package dev.tern.bench.world;

import dev.tern.bench.workload.Fault;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.Workload.Phase;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Plays the run's logins, logouts, reconnects and matches through in advance. */
final class SessionPlanner {
  private static final int FIRST_CALL_AFTER_MS = 2000;
  private static final int DOUBLE_LOGIN_WITHIN_MS = 200;
  private static final int DOUBLE_LOGIN_CALLS_MS = 30_000;
  private static final int LOGOUT_DRAWS = 64;
  private static final int BEFORE_START_MS = -1;

  private final Workload workload;
  private final Scale scale;
  private final Timeline timeline;
  private final Sessions sessions;
  private final Matches matches;
  private final SplittableRandom random;
  private final Shares evenly;
  private final List<LoginEvent> visits = new ArrayList<>();
  private final PriorityQueue<Planned> planned =
      new PriorityQueue<>(Comparator.comparingInt(Planned::atMs).thenComparingInt(Planned::serial));

  /** Players with no session, by the region of their last login. */
  private final IntArrayList[] offline;

  /** Sessions that may log out. Those that ended otherwise are dropped when they are drawn. */
  private final IntArrayList online = new IntArrayList();

  private int nowMs = BEFORE_START_MS;
  private int members;
  private int hosts;
  private int serials;

  private record Planned(int atMs, int serial, Runnable event) {}

  SessionPlanner(Workload workload, Scale scale, Sessions sessions, Matches matches) {
    this.workload = workload;
    this.scale = scale;
    this.timeline = new Timeline(workload);
    this.sessions = sessions;
    this.matches = matches;
    this.random = new RandomStreams(workload.seed()).of("churn");
    this.evenly = new Shares(Collections.nCopies(workload.regions().size(), 1.0));
    this.offline = new IntArrayList[workload.regions().size()];
    this.members = timeline.membersAt(BEFORE_START_MS);
    this.hosts = members;
  }

  /** Fills in the sessions and matches, and returns the visits in order of time. */
  List<LoginEvent> play(ActorPopulation players) {
    seatFirstSessions(players);
    workload.faults().forEach(this::planFor);
    double toLogin = random.nextExponential();
    double toLogout = random.nextExponential();
    for (nowMs = 0; nowMs < timeline.endMs(); nowMs++) {
      while (!planned.isEmpty() && planned.element().atMs() <= nowMs) {
        planned.remove().event().run();
      }
      matches.endDue(nowMs, this::seatUnlessEnded);
      Phase phase = timeline.phaseAt(nowMs);
      for (toLogin -= scale.rate(phase.loginsPerS()) / 1000;
          toLogin < 0;
          toLogin += random.nextExponential()) {
        logInSomeone(new Shares(phase.loginShare()).draw(members, random));
      }
      for (toLogout -= scale.rate(phase.logoutsPerS()) / 1000;
          toLogout < 0;
          toLogout += random.nextExponential()) {
        logOutSomeone();
      }
    }
    return List.copyOf(visits);
  }

  private void seatFirstSessions(ActorPopulation players) {
    int[] counts = players.splitLive((int) scale.count(workload.sessions().onlineAtStart()));
    for (int region = 0; region < counts.length; region++) {
      offline[region] = new IntArrayList();
      int wanted = counts[region];
      for (int player = players.first(region); player < players.first(region + 1); player++) {
        // Selection sampling: exactly so many of the live players, each as likely as the next.
        int liveLeft = players.first(region) + players.live(region) - player;
        if (wanted > 0 && random.nextInt(liveLeft) < wanted) {
          wanted--;
          online.add(sessions.add(player, region, 0, Sessions.FOREVER, false));
        } else {
          offline[region].add(player);
        }
      }
    }
    IntStream.range(0, sessions.size()).forEach(this::seatUnlessEnded);
  }

  private void planFor(Fault fault) {
    int regions = workload.regionSet(fault.regions());
    if (fault instanceof Fault.Reconnect reconnect) {
      plan(fault.startMs(), () -> planReconnects(reconnect, regions));
    } else if (fault.type() == Fault.Type.REGION_JOIN) {
      plan(
          fault.endMs(),
          () -> {
            members |= regions;
            hosts |= regions;
          });
    } else if (fault.type() == Fault.Type.REGION_LEAVE) {
      plan(fault.startMs(), () -> hosts &= ~regions);
      plan(
          fault.endMs(),
          () -> {
            members &= ~regions;
            sessionsIn(regions).forEach(this::goOffline);
          });
    }
  }

  private void planReconnects(Fault.Reconnect fault, int regions) {
    int[] moving = sessionsIn(regions).filter(_ -> random.nextDouble() < fault.share()).toArray();
    for (int i = 0; i < moving.length; i++) {
      int other = i + random.nextInt(moving.length - i);
      int session = moving[other];
      moving[other] = moving[i];
      int region = workload.region(fault.to().get(i % fault.to().size()));
      plan(
          nowMs + (int) ((long) i * (fault.endMs() - nowMs) / moving.length),
          () -> {
            if (!sessions.hasEnded(session, nowMs)) {
              sessions.end(session, nowMs);
              logIn(sessions.player(session), region, false);
            }
          });
    }
  }

  private IntStream sessionsIn(int regions) {
    return online
        .intStream()
        .filter(it -> (regions >> sessions.region(it) & 1) != 0 && !sessions.hasEnded(it, nowMs));
  }

  private void logInSomeone(int region) {
    if (region == Shares.NONE) {
      return;
    }
    int origin = region;
    if (offline[region].isEmpty() || random.nextDouble() < workload.sessions().roamShare()) {
      Shares accounts =
          new Shares(
              IntStream.range(0, offline.length)
                  .mapToObj(it -> (double) offline[it].size())
                  .toList());
      int elsewhere = accounts.draw(~(1 << region), random);
      origin = elsewhere == Shares.NONE ? region : elsewhere;
    }
    if (offline[origin].isEmpty()) {
      return;
    }
    int player = removeAt(offline[origin], random.nextInt(offline[origin].size()));
    int second =
        random.nextDouble() < workload.sessions().doubleLoginShare()
            ? evenly.draw(hosts & ~(1 << region), random)
            : Shares.NONE;
    logIn(player, region, second != Shares.NONE);
    if (second != Shares.NONE) {
      int againMs = nowMs + random.nextInt(DOUBLE_LOGIN_WITHIN_MS);
      plan(againMs, () -> logIn(player, second, true));
      plan(
          againMs + FIRST_CALL_AFTER_MS + DOUBLE_LOGIN_CALLS_MS, () -> offline[second].add(player));
    }
  }

  private void logIn(int player, int region, boolean doubleLogin) {
    visits.add(new LoginEvent(nowMs, sessions.size(), player, region, true, doubleLogin));
    int startMs = nowMs + FIRST_CALL_AFTER_MS;
    int session =
        sessions.add(
            player,
            region,
            startMs,
            doubleLogin ? startMs + DOUBLE_LOGIN_CALLS_MS : Sessions.FOREVER,
            doubleLogin);
    seatUnlessEnded(session);
    if (!doubleLogin) {
      online.add(session);
    }
  }

  private void logOutSomeone() {
    for (int draws = 0; draws < LOGOUT_DRAWS && !online.isEmpty(); ) {
      int index = random.nextInt(online.size());
      int session = online.getInt(index);
      if (sessions.hasEnded(session, nowMs)) {
        removeAt(online, index);
      } else if (sessions.isCalling(session, nowMs)) {
        visits.add(
            new LoginEvent(
                nowMs, session, sessions.player(session), sessions.region(session), false, false));
        goOffline(session);
        return;
      } else {
        draws++;
      }
    }
  }

  private void goOffline(int session) {
    sessions.end(session, nowMs);
    offline[sessions.region(session)].add(sessions.player(session));
  }

  private void seatUnlessEnded(int session) {
    if (!sessions.hasEnded(session, nowMs)) {
      matches.seat(session, sessions.region(session), hosts, nowMs);
    }
  }

  private void plan(int atMs, Runnable event) {
    planned.add(new Planned(atMs, serials++, event));
  }

  private static int removeAt(IntArrayList list, int index) {
    int removed = list.getInt(index);
    list.set(index, list.topInt());
    list.popInt();
    return removed;
  }
}
