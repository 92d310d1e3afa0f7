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

  /** So many different callers slow their group's calls of a method of one actor. */
  private static final int CALLERS_OF_ACTOR = 5;

  /** So many different actors, and as many callers, slow a group's calls of a whole type. */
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
    Ban ofType = ban(latest, group, null);
    if (CallerNames.isAnyone(caller)) {
      put(ban(latest, caller, key));
    } else if (CallerNames.isSending(caller)) {
      banIf(ban(latest, caller, null), StopReport::id, OFFENCES);
    } else if (caller.equals(group)) {
      banIf(ban(latest, caller, key), StopReport::id, OFFENCES);
      banIf(ofType, StopReport::actor, ACTORS_OF_TYPE);
    } else {
      Ban ofActor = ban(latest, group, key);
      banIf(ofActor, StopReport::caller, CALLERS_OF_ACTOR);
      // Where so many are stopped, the fault may well lie in the actor's state.
      boolean actorIsSuspect = ofActor.paces() && bans.containsKey(ofActor.undated());
      banIf(ban(latest, caller, actorIsSuspect ? key : null), StopReport::id, OFFENCES);
      if (count(ofType, StopReport::caller) >= ACTORS_OF_TYPE) {
        banIf(ofType, StopReport::actor, ACTORS_OF_TYPE);
      }
    }
    return true;
  }

  /** Lifts bans, and forgets the offences that led to them. Returns whether there were any. */
  boolean release(Predicate<Ban> which) {
    List<Ban> lifted = bans.values().stream().filter(which).toList();
    bans.values().removeAll(lifted);
    offences.removeIf(offence -> lifted.stream().anyMatch(it -> it.covers(offence)));
    return !lifted.isEmpty();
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
    bans.merge(ban.undated(), ban, (a, b) -> a.sinceMs() > b.sinceMs() ? a : b);
    if (bans.size() > MOST_BANS) {
      bans.remove(bans.keySet().iterator().next());
    }
  }
}
