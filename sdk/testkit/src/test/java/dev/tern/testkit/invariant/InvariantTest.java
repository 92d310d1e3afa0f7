package dev.tern.testkit.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.EpochGrant;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.LinkStall;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.history.StoreRestart;
import dev.tern.testkit.history.Unanswered;
import dev.tern.testkit.history.WatchHistory;
import dev.tern.testkit.probe.Sight;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Starts from a sound history of two confirmed updates, and spoils it in one way at a time. */
final class InvariantTest {
  private static final long MS = 1_000_000;
  private static final ProbedActor SUBJECT = new ProbedActor(Instances.MULTI, "m");
  private static final Answer REFUSED = new Answer.Refused(Answer.Cause.REGION_UNREACHABLE, "no");

  private final List<Operation> operations = new ArrayList<>();
  private final List<Unanswered> unanswered = new ArrayList<>();
  private final List<WatchHistory> vigils = new ArrayList<>();
  private final List<Disturbance> disturbances = new ArrayList<>();
  private final List<EpochGrant> grants = new ArrayList<>();
  private final List<StoreRestart> restarts = new ArrayList<>();
  private final List<LinkStall> stalls = new ArrayList<>();
  private long nowNanos;

  @BeforeEach
  void confirmTwoUpdates() {
    decide(1, tentative(0, 1, 1L), confirmed(1L));
    decide(2, tentative(1, 2, 1L, 2L), confirmed(1L, 2L));
  }

  @Test
  void theSoundHistoryPasses() {
    assertThat(broken(1L, 2L)).isEqualTo("nothing");
  }

  @Test
  void aRepeatedUpdate() {
    assertThat(broken(1L, 2L, 2L)).isEqualTo("ExactlyOnce");
  }

  @Test
  void aLostOrReorderedUpdate() {
    assertThat(broken(1L)).isEqualTo("OneOrder");
    assertThat(broken(2L, 1L)).isEqualTo("OneOrder");
  }

  @Test
  void aRefusedUpdateThatWasApplied() {
    call("east", Intent.Append.plain(3), new ObservedAnswer(0, REFUSED, null));
    assertThat(broken(1L, 2L, 3L)).isEqualTo("DeclinedIsNeverApplied");
  }

  @Test
  void aReceiptMayNameALaterVersionOnlyIfItsOwnClientTookTheResult() {
    call("west", new Intent.Inquire(1), new ObservedAnswer(0, new Answer.Confirmed(2, null), null));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    operations.getFirst().markNamed();
    assertThat(broken(1L, 2L)).isEqualTo("OneOrder");
  }

  @Test
  void aRepeatOfARefusedUpdateThatOmitsWhatItsRegionAcceptedInBetween() {
    call(
        "west",
        Intent.Append.plain(4),
        new ObservedAnswer(0, new Answer.Refused(Answer.Cause.OVERLOADED, "full"), null));
    decide(3, tentative(2, 3, 1L, 2L, 3L), confirmed(1L, 2L, 3L));
    decide(4, tentative(2, 4, 1L, 2L, 4L), confirmed(1L, 2L, 3L, 4L));
    assertThat(broken(1L, 2L, 3L, 4L)).isEqualTo("TentativeViews");
  }

  @Test
  void aReceiptThatChangesItsMind() {
    call(
        "west",
        new Intent.Inquire(2),
        new ObservedAnswer(0, new Answer.Rejected("lost", true), null));
    assertThat(broken(1L, 2L)).isEqualTo("DeclinedIsNeverApplied");
  }

  @Test
  void aLossIsExcusedOnlyByAFaultThatEndedItsEpoch() {
    decide(
        3,
        tentative(2, 3, 1L, 2L, 3L),
        new ObservedAnswer(0, new Answer.Rejected("lost", true), null));
    disturbances.add(new Disturbance(Disturbance.Kind.NODE, "west-1", 0, nowNanos));
    disturbances.add(new Disturbance(Disturbance.Kind.MISHAPS, "", 0, nowNanos));
    grants.add(new EpochGrant(SUBJECT, "west", 1, 0));
    grants.add(new EpochGrant(SUBJECT, "east", 2, 0));
    assertThat(broken(1L, 2L)).isEqualTo("SubmissionOrder");

    grants.add(new EpochGrant(SUBJECT, "west", 2, 0));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    disturbances.clear();
    assertThat(broken(1L, 2L)).isEqualTo("SubmissionOrder");
  }

  @Test
  void aStaleLatestRead() {
    call("east", new Intent.Read(View.LATEST), confirmed(1L));
    assertThat(broken(1L, 2L)).isEqualTo("Linearizable");
  }

  @Test
  void aRejectionWithoutGrounds() {
    call(
        "east",
        new Intent.Append(3, Intent.Rule.ALWAYS, 2, 0),
        new ObservedAnswer(0, new Answer.Rejected("stale", false), null));
    assertThat(broken(1L, 2L)).isEqualTo("Linearizable");
  }

  @Test
  void aViewWithAnotherRegionsTentativeUpdate() {
    call("east", new Intent.Read(View.TENTATIVE), tentative(1, 2, 1L, 2L));
    assertThat(broken(1L, 2L)).isEqualTo("TentativeViews");
  }

  @Test
  void aViewThatReordersItsOwnRegionsUpdates() {
    call("west", new Intent.Read(View.TENTATIVE), tentative(0, 2, 2L, 1L));
    assertThat(broken(1L, 2L)).isEqualTo("TentativeViews");
  }

  @Test
  void aViewThatOmitsItsOwnRegionsUpdate() {
    call("west", new Intent.Read(View.TENTATIVE), tentative(0, 2, 2L));
    assertThat(broken(1L, 2L)).isEqualTo("TentativeViews");
  }

  @Test
  void aDroppedReceipt() {
    call("west", Intent.Append.plain(3), tentative(2, 3, 1L, 2L, 3L));
    assertThat(broken(1L, 2L)).isEqualTo("ReceiptsResolve");
  }

  @Test
  void aHealthyNodeThatNeverAnswers() {
    unanswered.add(new Unanswered(operations.getFirst(), "west-1", 0, 1900 * MS));
    assertThat(broken(1L, 2L)).isEqualTo("AnsweredInTime");
  }

  @Test
  void aCopyThatMayLagButNotForThreeSeconds() {
    call("east", new Intent.Read(View.CONFIRMED), confirmed(1L));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    nowNanos += 3000 * MS;
    call("east", new Intent.Read(View.CONFIRMED), confirmed(1L));
    assertThat(broken(1L, 2L)).isEqualTo("VisibleInTime");
  }

  @Test
  void onlyALongStallBetweenRegionsExcusesALagAndOnlyOneThatIsAdmitted() {
    long fromNanos = nowNanos;
    nowNanos += 3000 * MS;
    Answer stale = new Answer.Confirmed(1, null, 3000);
    call(
        "east",
        new Intent.Read(View.CONFIRMED),
        new ObservedAnswer(0, stale, new Sight(List.of(1L), 0)));
    stalls.add(new LinkStall("east", fromNanos, nowNanos));
    stalls.add(new LinkStall(LinkStall.BETWEEN_REGIONS, nowNanos - 3000 * MS, nowNanos));
    assertThat(broken(1L, 2L)).isEqualTo("VisibleInTime");

    stalls.add(new LinkStall(LinkStall.BETWEEN_REGIONS, fromNanos, nowNanos));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    call("east", new Intent.Read(View.CONFIRMED), confirmed(1L));
    assertThat(broken(1L, 2L)).isEqualTo("VisibleInTime");
  }

  @Test
  void aHealthyRegionThatRefusesAViewOfItsOwnCopy() {
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aRegionThatRefusesACopyInMemoryWhileOnlyItsStoreIsAway() {
    long lastServedNanos = nowNanos;
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    disturbances.add(new Disturbance(Disturbance.Kind.STORE, "west", lastServedNanos, nowNanos));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aColdStartExcusesOnlyItsOwnRegionAndOnlyOnceItHasHappened() {
    long lastServedNanos = nowNanos;
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    restarts.add(new StoreRestart("west", lastServedNanos));
    assertThat(broken(1L, 2L)).as("with its store at hand").isEqualTo("CutOffRegionServes");

    disturbances.add(new Disturbance(Disturbance.Kind.STORE, "west", lastServedNanos, nowNanos));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    restarts.clear();
    restarts.add(new StoreRestart("east", lastServedNanos));
    restarts.add(new StoreRestart("west", nowNanos + MS));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aDormantCopyExcusesOnlyItsOwnCallsAndOnlyWhileTheStoreIsAway() {
    long lastServedNanos = nowNanos;
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    operations.getLast().markCopyDormant();
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");

    disturbances.add(new Disturbance(Disturbance.Kind.STORE, "west", lastServedNanos, 9000 * MS));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");

    nowNanos += 2000 * MS;
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aHealthyRegionThatPleadsOverloadWithNothingQueued() {
    Answer overloaded = new Answer.Refused(Answer.Cause.OVERLOADED, "full");
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, overloaded, null));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aStallExcusesOnlyACallThatBeganDuringItInItsRegion() {
    call("west", new Intent.Read(View.TENTATIVE), new ObservedAnswer(0, REFUSED, null));
    long startNanos = operations.getLast().startNanos();
    stalls.add(new LinkStall("east", 0, nowNanos));
    stalls.add(new LinkStall("west", 0, startNanos));
    stalls.add(new LinkStall("west", startNanos + 1, nowNanos));
    assertThat(broken(1L, 2L)).isEqualTo("CutOffRegionServes");

    stalls.add(new LinkStall("west", 0, startNanos + 1));
    assertThat(broken(1L, 2L)).isEqualTo("nothing");
  }

  @Test
  void aRefusedViewIsExcusedOnlyIfItIsTheConfirmedOneAndItsClientKnewBetter() {
    assertThat(brokenByRefusing(View.CONFIRMED, 2, 1)).isEqualTo("nothing");
    assertThat(brokenByRefusing(View.CONFIRMED, 2, 2)).isEqualTo("CutOffRegionServes");
    assertThat(brokenByRefusing(View.TENTATIVE, 2, 1)).isEqualTo("CutOffRegionServes");
  }

  @Test
  void aWatchThatSkipsValuesButEndsAtTheLatestIsSound() {
    assertThat(brokenByWatching(tentative(0, 1, 1L), confirmed(1L, 2L))).isEqualTo("nothing");
  }

  @Test
  void aWatchThatGoesBackwards() {
    ObservedAnswer last = confirmed(1L, 2L);
    assertThat(brokenByWatching(last, confirmed(1L), last)).isEqualTo("WatchesAdvance");
    assertThat(brokenByWatching(tentative(1, 2, 1L, 2L), confirmed(1L), last))
        .isEqualTo("WatchesAdvance");
  }

  @Test
  void aWatchThatShowsWhatNeverWas() {
    ObservedAnswer last = confirmed(1L, 2L);
    assertThat(brokenByWatching(confirmed(2L), last)).isEqualTo("WatchesAdvance");
    assertThat(brokenByWatching(tentative(1, 2, 1L, 9L), last)).isEqualTo("WatchesAdvance");
  }

  @Test
  void aWatchThatStopsShort() {
    assertThat(brokenByWatching()).isEqualTo("WatchesAdvance");
    assertThat(brokenByWatching(confirmed(1L))).isEqualTo("WatchesAdvance");
    assertThat(brokenByWatching(tentative(1, 2, 1L, 2L))).isEqualTo("WatchesAdvance");
  }

  private String brokenByRefusing(View view, long toldVersion, long servedVersion) {
    call("west", new Intent.Read(view), new ObservedAnswer(0, REFUSED, null));
    operations.getLast().markTold(toldVersion);
    operations.getLast().markServed(servedVersion);
    String broken = broken(1L, 2L);
    operations.removeLast();
    return broken;
  }

  private String brokenByWatching(ObservedAnswer... values) {
    vigils.clear();
    vigils.add(
        new WatchHistory(
            SUBJECT,
            View.TENTATIVE,
            Arrays.stream(values)
                .map(heard -> new WatchHistory.Pushed(heard, "west", 1))
                .toList()));
    return broken(1L, 2L);
  }

  private void decide(long tag, ObservedAnswer tentative, ObservedAnswer verdict) {
    call("west", Intent.Append.plain(tag), tentative, verdict);
    call("west", new Intent.Inquire(tag), verdict);
  }

  private void call(String region, Intent intent, ObservedAnswer... answers) {
    nowNanos += MS;
    Operation operation = new Operation(SUBJECT, intent, region, nowNanos);
    operation.countAttempt();
    for (ObservedAnswer heard : answers) {
      nowNanos += MS;
      operation.heard().add(new ObservedAnswer(nowNanos, heard.answer(), heard.sight()));
    }
    operations.add(operation);
  }

  private static ObservedAnswer confirmed(Long... log) {
    return new ObservedAnswer(
        0, new Answer.Confirmed(log.length, null), new Sight(List.of(log), 0));
  }

  private static ObservedAnswer tentative(long version, long position, Long... log) {
    return new ObservedAnswer(
        0,
        new Answer.Tentative(version, null, null, 1, position, 0, null),
        new Sight(List.of(log), 0));
  }

  /** The first invariant to object, if this is what was read back. */
  private String broken(Long... order) {
    ActorHistory actor = new ActorHistory(SUBJECT, operations, new Sight(List.of(order), 0));
    History history =
        new History(
            List.of(actor),
            disturbances,
            unanswered,
            Map.of(),
            grants,
            restarts,
            stalls,
            new History.Strains(false, false));
    try {
      Invariant.all().forEach(invariant -> invariant.check(actor, history));
      new WatchesAdvance(vigils).check(actor, history);
      return "nothing";
    } catch (Violation violation) {
      return violation.invariant();
    }
  }
}
