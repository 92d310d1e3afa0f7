package dev.tern.testkit.invariant;

import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.History;
import java.util.List;

/** Something that holds for each actor in every history. */
public interface Invariant {
  /** Every invariant. Each may take those before it for granted. */
  static List<Invariant> all() {
    return List.of(
        new ExactlyOnce(),
        new OneOrder(),
        new DeclinedIsNeverApplied(),
        new Linearizable(),
        new TentativeViews(),
        new SubmissionOrder(),
        new ReceiptsResolve(),
        new AnsweredInTime(),
        new VisibleInTime(),
        new CutOffRegionServes());
  }

  /** Throws a {@link Violation} if the actor's history breaks this invariant. */
  void check(ActorHistory actor, History history);

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not worth a dependency.
  default void require(boolean holds, String evidence, Object... details) {
    if (!holds) {
      throw new Violation(getClass().getSimpleName(), evidence.formatted(details));
    }
  }
}
