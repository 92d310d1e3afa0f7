package dev.tern.testkit.invariant;

import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.History;

/** The final state holds only updates that were sent, each once, and each where its rule allows. */
final class ExactlyOnce implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    for (int version = 0; version < actor.order().size(); version++) {
      long tag = actor.order().get(version);
      Update update = actor.updates().get(tag);
      require(update != null, "%s holds tag %d, which nobody sent to it", actor.subject(), tag);
      require(
          actor.versionOf(tag) == version + 1, "%s was applied twice in %s", update, actor.order());
      require(update.append().appliesAt(version), "%s was applied on version %d", update, version);
    }
  }
}
