package dev.tern.testkit.tasks;

import java.util.ArrayList;
import java.util.List;

/**
 * What a task is to do. All its branches start at once.
 *
 * @param path tells a nested task's steps from its parent's
 */
public record Job(long id, String path, List<Branch> branches) {
  /** Each kind is a way in which one run of a task could differ from another. */
  public enum Kind {
    /** Posts to a wallet, and then posts the answer to the task's own. */
    COLLECT,
    /** Makes the very same update twice, and then posts each answer. */
    TWINS,
    /** Chooses a wallet by a query's answer, or by its timeout. */
    CHOOSE,
    /** Mints a key once another update is answered, and posts to it. */
    MINT,
    /** Posts the context's time and a draw. */
    DRAW,
    /** Posts what blocking work gave, which is new each time and may fail. */
    LOOK_UP,
    /** Posts what blocking work gave, which is a sorted set. */
    LOOK_UP_SORTED,
    /** Posts what blocking work gave, which no log can hold. A later run must not do it again. */
    LOOK_UP_OBJECT,
    /** Posts, sleeps for long enough to leave memory or not, and posts the time of its waking. */
    SLEEP,
    /** Posts whether work that mostly fails came through under its policy. */
    RETRY,
    /** Calls a task of another actor. */
    NEST,
    /** Posts to a multi-instance actor, whose ids hold in one region only. */
    POOL,
    /** Calls a task of a multi-instance actor. */
    NEST_IN_POOL,
    /** Posts once it has caught a rejection and a timeout of blocking work, side by side. */
    RECOVER,
    /** Posts to a key of a region that never joins, and then posts that this failed. */
    STRAY,
    /** Breaks the rules: chooses its calls by chance from outside the context. */
    GAMBLE
  }

  /** One chain of calls, and the two wallets that it may use. */
  public record Branch(Kind kind, String wallet, String other) {}

  /** The steps that the job has posted once it has ended, less those that it may leave out. */
  List<String> certainSteps() {
    List<String> steps = new ArrayList<>();
    for (int i = 0; i < branches.size(); i++) {
      String step = path + i;
      List<String> endings =
          switch (branches.get(i).kind()) {
            case COLLECT, CHOOSE, DRAW, LOOK_UP, POOL, SLEEP -> List.of("", "a");
            case TWINS -> List.of("=", "a", "b");
            case MINT -> List.of("", "a", "b");
            case LOOK_UP_SORTED, LOOK_UP_OBJECT, RECOVER, RETRY -> List.of("");
            case NEST, NEST_IN_POOL -> List.of(".0", ".0a", ".1", ".1a", ".1b");
            case STRAY -> List.of("a");
            case GAMBLE -> List.of();
          };
      endings.forEach(ending -> steps.add(step + ending));
    }
    return steps;
  }

  /** Whether Tern may rightly find, for this reason, that a retry cannot go on. */
  boolean mayStayPartDone(String reason) {
    return has(Kind.GAMBLE) || (has(Kind.LOOK_UP_OBJECT) && reason.contains("could not hold"));
  }

  /** If an update orders it, whether that is by way of a reminder. */
  boolean isOrderedForLater() {
    return id % 2 != 0;
  }

  boolean sleeps() {
    return has(Kind.SLEEP) || has(Kind.RETRY);
  }

  private boolean has(Kind kind) {
    return branches.stream().anyMatch(it -> it.kind() == kind);
  }
}
