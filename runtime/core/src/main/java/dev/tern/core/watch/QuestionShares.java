package dev.tern.core.watch;

import dev.tern.core.call.CallerNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares out the questions that one region's clients may watch of one actor. Those that only other
 * regions watch do not count, since each of those keeps the same bound.
 */
final class QuestionShares {
  /** Each costs an evaluation at every change, so their number bounds what an actor pays. */
  private static final int MOST_FOR_AN_ACTOR = 256;

  /** A player who has no more than this loses none, so that a full room keeps its players. */
  private static final int SAFE_SHARE = 8;

  private QuestionShares() {}

  /** Whether one more fits, if need be in place of one of the player who has most. */
  static boolean makeRoom(Collection<StandingQuery> ofActor, String newcomer) {
    if (ofActor.size() < MOST_FOR_AN_ACTOR) {
      return true;
    }
    Map<String, List<StandingQuery>> byCaller = new LinkedHashMap<>();
    for (StandingQuery topic : ofActor) {
      if (topic.firstClient() instanceof String caller) {
        byCaller.computeIfAbsent(caller, _ -> new ArrayList<>()).add(topic);
      }
    }
    if (byCaller.values().stream().mapToInt(List::size).sum() < MOST_FOR_AN_ACTOR) {
      return true;
    }
    int safe = Math.max(SAFE_SHARE, byCaller.getOrDefault(newcomer, List.of()).size() + 1);
    List<StandingQuery> most =
        byCaller.entrySet().stream()
            .filter(it -> CallerNames.isPlayer(it.getKey()))
            .map(Map.Entry::getValue)
            .max(Comparator.comparingInt(List::size))
            .orElse(List.of());
    if (most.size() <= safe) {
      return false;
    }
    most.reversed().stream()
        .filter(StandingQuery::hasOneClient)
        .findFirst()
        .orElse(most.getLast())
        .end(StandingQueries.NO_ROOM);
    return true;
  }
}
