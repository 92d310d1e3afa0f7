package dev.tern.core.quarantine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.CallerNames;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The recent offences, and the bans that they have earned: the narrowest first. */
final class StopReportLog {
  /** So many offences ban a caller: everywhere if it is one, and on one actor if it is many. */
  static final int OFFENCES = 3;

  /** With so many different callers stopped on one actor, the fault may well lie in its state. */
  private static final int CALLERS_OF_ACTOR = 5;

  /** Leaks on so many different actors, by as many callers, close a method of a whole type. */
  private static final int ACTORS_OF_TYPE = 16;

  static final int MOST_OFFENCES = 256;
  private static final int MOST_BANS = 1024;

  private final List<StopReport> offences = new ArrayList<>();

  /** By {@link Ban#undated}, oldest first. */
  private final Map<Ban, Ban> bans = new LinkedHashMap<>();

  List<Ban> bans() {
    return List.copyOf(bans.values());
  }

  /** Whether a recent offence or a ban is this very caller's. */
  boolean names(String caller) {
    return offences.stream().anyMatch(it -> it.caller().equals(caller))
        || bans.keySet().stream().anyMatch(it -> it.caller().equals(caller));
  }

  /** Counts an offence, unless it has been counted. Returns whether it was new. */
  boolean add(StopReport latest) {
    if (offences.stream().anyMatch(it -> it.id() == latest.id())) {
      return false;
    }
    offences.removeIf(it -> latest.wallMs() - it.wallMs() > Ban.LASTS_MS);
    if (offences.size() == MOST_OFFENCES) {
      offences.removeFirst();
    }
    offences.add(latest);
    String caller = latest.caller();
    String group = CallerNames.groupOf(caller);
    String key = latest.actor().key();
    if (CallerNames.isAnyone(caller)) {
      put(ban(latest, caller, key));
    } else if (CallerNames.isSending(caller)) {
      banIf(ban(latest, caller, null), StopReport::id, OFFENCES);
    } else if (caller.equals(group)) {
      banIf(ban(latest, caller, key), StopReport::id, OFFENCES);
    } else {
      boolean actorIsSuspect =
          !CallerNames.isLetters(caller)
              && count(ban(latest, group, key), StopReport::caller) >= CALLERS_OF_ACTOR;
      banIf(ban(latest, caller, actorIsSuspect ? key : null), StopReport::id, OFFENCES);
    }
    if (CallerNames.isLetters(caller)) {
      widenForLeaks(latest, group);
    }
    return true;
  }

  /** Each of these has ended a node, so the next newcomer is not given his own chance to. */
  private void widenForLeaks(StopReport latest, String group) {
    banIf(ban(latest, group, latest.actor().key()), StopReport::caller, CALLERS_OF_ACTOR);
    Ban ofType = ban(latest, group, null);
    if (latest.caller().equals(group) || count(ofType, StopReport::caller) >= ACTORS_OF_TYPE) {
      banIf(ofType, StopReport::actor, ACTORS_OF_TYPE);
    }
  }

  /**
   * Lifts the bans whose time is up, and returns whether there were any. One caller's next stop
   * brings his back, if it comes within another such time. Not so one on his letters, for which
   * others' may wait.
   */
  boolean lapse(long wallMs) {
    List<StopReport> stillCounted =
        bans.values().stream()
            .filter(it -> it.lapsedAt(wallMs))
            .filter(it -> CallerNames.isOne(it.caller()) && !CallerNames.isSending(it.caller()))
            .flatMap(it -> offences.stream().filter(it::covers).limit(OFFENCES - 1))
            .distinct()
            .map(it -> it.at(wallMs))
            .toList();
    boolean any = release(it -> it.lapsedAt(wallMs));
    offences.addAll(stillCounted);
    return any;
  }

  /** Lifts bans, and forgets the offences that led to them. Returns whether there were any. */
  boolean release(Predicate<Ban> which) {
    List<Ban> lifted = bans.values().stream().filter(which).toList();
    bans.values().removeAll(lifted);
    offences.removeIf(offence -> lifted.stream().anyMatch(it -> it.covers(offence)));
    return !lifted.isEmpty();
  }

  void releaseAll() {
    bans.clear();
    offences.clear();
  }

  /** Takes the region's bans in place of its own. */
  void adopt(List<Ban> ofRegion) {
    List<Ban> kept = ofRegion.stream().map(Ban::undated).toList();
    release(it -> !kept.contains(it.undated()));
    ofRegion.forEach(this::put);
  }

  void read(Input in) {
    offences.addAll(in.readList(StopReport::read));
    in.readList(Ban::read).forEach(this::put);
  }

  byte[] toBytes() {
    return new Output()
        .writeList(offences, StopReport::write)
        .writeList(bans(), Ban::write)
        .toBytes();
  }

  private static Ban ban(StopReport cause, String caller, @Nullable String key) {
    return new Ban(
        cause.build(), caller, cause.actor().type(), cause.method(), key, cause.wallMs());
  }

  private void banIf(Ban ban, Function<StopReport, Object> distinct, int least) {
    if (count(ban, distinct) >= least) {
      put(ban);
    }
  }

  private long count(Ban ban, Function<StopReport, Object> distinct) {
    return offences.stream().filter(ban::covers).map(distinct).distinct().count();
  }

  private void put(Ban ban) {
    if (ban.isOutdated()) {
      return;
    }
    bans.merge(ban.undated(), ban, (a, b) -> a.sinceMs() > b.sinceMs() ? a : b);
    if (bans.size() > MOST_BANS) {
      bans.remove(bans.keySet().iterator().next());
    }
  }
}
