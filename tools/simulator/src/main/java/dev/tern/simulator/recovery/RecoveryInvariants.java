package dev.tern.simulator.recovery;

import dev.tern.simulator.recovery.TrackedActor.Rollback;
import dev.tern.simulator.recovery.TrackedActor.ShownLog;
import dev.tern.testkit.invariant.Violation;
import java.util.HashSet;
import java.util.List;

/** What is promised of one actor through losses and restores. Progress is checked as a run goes. */
final class RecoveryInvariants {
  private final TrackedActor actor;

  private RecoveryInvariants(TrackedActor actor) {
    this.actor = actor;
  }

  static void check(TrackedActor actor) {
    RecoveryInvariants invariants = new RecoveryInvariants(actor);
    if (!actor.confirmedWhenFenced.isEmpty()) {
      throw invariants.broken(
          "FencedRegionConfirmsNothing", "it confirmed " + actor.confirmedWhenFenced);
    }
    actor.shown.forEach(invariants::checkAlone);
    for (int life = 0; life <= actor.rollbacks.size(); life++) {
      invariants.checkWithin(invariants.shownIn(life));
      if (life > 0) {
        invariants.checkRestored(actor.rollbacks.get(life - 1), invariants.shownIn(life));
      }
    }
  }

  private List<ShownLog> shownIn(int life) {
    return actor.shown.stream().filter(it -> actor.lifeOf(it) == life).toList();
  }

  private void checkAlone(ShownLog answer) {
    List<Long> log = answer.log();
    if (answer.tag() != 0 && (log.isEmpty() || log.getLast() != answer.tag())) {
      throw broken("ConfirmedIsApplied", "an update got another's result", answer);
    }
    if (new HashSet<>(log).size() != log.size()) {
      throw broken("AppliedOnce", "an update was applied twice", answer);
    }
    if (log.stream().anyMatch(actor.rejected::contains)) {
      throw broken("RejectedIsNeverApplied", "one of " + actor.rejected + " was applied", answer);
    }
    if (log.stream().anyMatch(actor.sentInLostRegion::contains)) {
      throw broken("LostRegionIsNotHeard", "a lost region's update got through", answer);
    }
  }

  /**
   * An actor that no loss could touch has one life, so this is also all that a survivor is owed.
   */
  private void checkWithin(List<ShownLog> life) {
    for (ShownLog later : life) {
      for (ShownLog other : life) {
        if (startsWith(later.log(), other.log())) {
          continue;
        }
        boolean missed = later.source().upToDate() && other.heardMs() < later.sentMs();
        boolean diverged = !startsWith(other.log(), later.log());
        if ((missed || diverged) && (other.source().repeat() || later.source().repeat())) {
          throw broken(
              "ConfirmedIsApplied", "a repeat was confirmed that the state lacks", other, later);
        } else if (diverged) {
          throw broken("NoFork", "two histories, with no loss between them", other, later);
        } else if (missed) {
          throw broken("SurvivorsLoseNothing", "it went back, with no loss to do it", other, later);
        }
      }
    }
  }

  private void checkRestored(Rollback rollback, List<ShownLog> after) {
    for (ShownLog saved : shownIn(actor.lifeAt(rollback.savedMs))) {
      for (ShownLog later : after) {
        if (saved.heardMs() < rollback.savedMs
            && later.source().upToDate()
            && !startsWith(later.log(), saved.log())) {
          throw broken(
              "BackupIsKept",
              "it lost what was confirmed before the backup at " + rollback.savedMs + " ms",
              saved,
              later);
        }
      }
    }
  }

  private static boolean startsWith(List<Long> log, List<Long> prefix) {
    return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
  }

  private Violation broken(String invariant, String what, ShownLog... evidence) {
    List<Long> lossesMs = actor.rollbacks.stream().map(it -> it.struckMs).toList();
    return new Violation(
        invariant,
        "%s (shard %d, exposed to losses at %s ms): %s: %s"
            .formatted(actor, actor.id().shard(), lossesMs, what, List.of(evidence)));
  }
}
