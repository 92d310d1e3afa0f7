package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** Gathers the changes of a board's partitions, so that its large tallies change seldom. */
@Actor(Instances.SINGLE)
public class BoardCollector {
  private ScoreChanges untold = ScoreChanges.none();

  @Internal
  @Update
  public void collect(UpdateContext context, ScoreChanges changes) {
    if (untold.hold(changes, context, BoardCollectorRef.self().passOn())) {
      passOn(context);
    }
  }

  @Internal
  @Update
  public void passOn(UpdateContext context) {
    for (int i = 0; i < BoardTally.COUNT; i++) {
      int tally = i;
      ScoreChanges share = untold.only(it -> Partitions.of(it, BoardTally.COUNT) == tally);
      if (!share.isEmpty()) {
        context.send(BoardTallyRef.to(context.key() + "." + tally).count(share));
      }
    }
    untold = ScoreChanges.none();
  }
}
