package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.WatchHistory;
import dev.tern.testkit.history.WatchHistory.Pushed;
import java.util.List;
import java.util.Objects;

/** A watcher is shown only values that existed, never goes backwards, and ends at the latest. */
public record WatchesAdvance(List<WatchHistory> vigils) implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    for (WatchHistory vigil : vigils) {
      if (vigil.subject().equals(actor.subject())) {
        List<Pushed> pushes = vigil.pushes();
        for (int i = 0; i < pushes.size(); i++) {
          checkExisted(actor, history, vigil, pushes.get(i));
          if (i > 0) {
            checkForwards(actor, pushes.get(i - 1), pushes.get(i));
          }
        }
        require(
            !pushes.isEmpty()
                && pushes.getLast().heard().answer() instanceof Answer.Confirmed
                && actor.last().equals(pushes.getLast().heard().sight()),
            "%s never came to %s",
            vigil,
            actor.order());
      }
    }
  }

  private void checkExisted(
      ActorHistory actor, History history, WatchHistory vigil, Pushed pushed) {
    require(pushed.heard().sight() != null, "%s was ended by %s", vigil.subject(), pushed);
    List<Long> log = logOf(pushed);
    int version = versionOf(pushed.heard());
    require(
        version <= Math.min(log.size(), actor.order().size())
            && log.subList(0, version).equals(actor.order().subList(0, version)),
        "%s does not rest on a prefix of %s",
        pushed,
        actor.order());
    if (pushed.heard().answer() instanceof Answer.Tentative) {
      require(
          vigil.subject().multi() && vigil.view() == View.TENTATIVE,
          "%s is not confirmed, as %s asked",
          pushed,
          vigil.view());
    } else {
      require(log.size() == version, "%s shows more than its version", pushed);
    }
    for (long tag : log.subList(version, log.size())) {
      ActorHistory.Update update = actor.updates().get(tag);
      require(
          update != null && history.answersFor(pushed.region(), update.first().sentFrom()),
          "%s shows the foreign tentative update %d",
          pushed,
          tag);
    }
  }

  private void checkForwards(ActorHistory actor, Pushed earlier, Pushed later) {
    require(
        versionOf(later.heard()) >= versionOf(earlier.heard()), "%s came after %s", later, earlier);
    if (!later.region().equals(earlier.region())) {
      return;
    }
    require(later.epoch() >= earlier.epoch(), "%s came after %s", later, earlier);
    for (long tag : logOf(earlier)) {
      ActorHistory.Update update = actor.updates().get(tag);
      Intent.Append append = Objects.requireNonNull(update).append();
      // An update that was lost with its host may vanish, and be confirmed when it is sent again.
      boolean lasting =
          actor.versionOf(tag) > 0
              && append.appliesAt(0)
              && append.appliesAt(1)
              && (later.epoch() == earlier.epoch() || update.sentOnce());
      require(
          !lasting || logOf(later).contains(tag), "%s lacks %d, which %s had", later, tag, earlier);
    }
  }

  private static List<Long> logOf(Pushed pushed) {
    return Objects.requireNonNull(pushed.heard().sight()).log();
  }

  private static int versionOf(ObservedAnswer heard) {
    return (int)
        (heard.answer() instanceof Answer.Tentative it
            ? it.version()
            : ((Answer.Confirmed) heard.answer()).version());
  }
}
