package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.Heard;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.Unanswered;
import dev.tern.testkit.probe.Sight;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The final state holds only updates that were sent, each once, and each where its rule allows. */
final class ExactlyOnce implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    for (int version = 0; version < actor.order().size(); version++) {
      long tag = actor.order().get(version);
      Update update = actor.updates().get(tag);
      require(update != null, "%s holds tag %d, which nobody sent to it", actor.subject(), tag);
      require(actor.versionOf(tag) == version + 1, "%s was applied twice in %s", update, actor.order());
      require(update.append().appliesAt(version), "%s was applied on version %d", update, version);
    }
  }
}
