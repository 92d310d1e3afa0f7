package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.mirror.JournalMirror;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.UnjournaledKeys;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy's tentative answers until the updates that they show would outlive this host: a
 * neighbour has them, or the store. A neighbour is not enough for an update that {@linkplain
 * UnjournaledKeys#onlyTheStoreCanPlace only the store can place}, unless the store is slow. Its
 * answer waits on alone, and only briefly while another region can keep a note of its key.
 *
 * <p>With no word from a neighbour, they leave all the same if the store proves slow. It does so if
 * it passes a fence check while their commit is overdue. If it too says nothing, the fault may be
 * this host's own, and they wait until the host would have noticed that.
 */
final class TentativeAnswers {
  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int JOURNAL_WAIT_MS = 1000;

  private static final int LOOK_AGAIN_MS = 25;

  /** Leaves time for the answer to reach its caller within 20 ms, however slow the disks are. */
  private static final int BRIEF_WAIT_MS = 12;

  /** A call that has waited for other things is given its answer this long before it times out. */
  private static final int SPARE_MS = 50;

  /** A call and answer of this size are small beside what any open attempt is charged. */
  private static final int LIGHT_BYTES = 200;

  private record Held(CallAttempt attempt, Answer answer, long issuedAtS) {}

  /** A key that is among the {@link UnjournaledKeys} until a commit is through. */
  private record NotedKey(long hash, long commit) {}

  /** Updates of one turn and one batch, and the answers that wait for them. */
  private final class Group implements JournalMirror.Updates {
    final long commit = shard.openCommit();
    final long beganMs = loop.millis();
    final List<Held> held = new ArrayList<>(1);
    final List<Held> heldForStore = new ArrayList<>(0);
    TailPart.@Nullable Builder unsent;
    boolean offered;
    boolean withNeighbour;

    boolean overdue;
    boolean waitedBriefly;
    boolean checking;
    boolean storeProvedSlow;
    long untilMs = beganMs + JOURNAL_WAIT_MS;

    @Override
    public byte[] pack() {
      byte[] bytes = Objects.requireNonNull(unsent).close(id);
      lastPartBytes = bytes.length;
      unsent = null;
      return bytes;
    }

    @Override
    public void held() {
      if (shard.tenure().held()) {
        withNeighbour = true;
        shard.run(TentativeAnswers.this::giveWhatIsSafe);
      } else {
        overdue();
      }
    }

    @Override
    public void overdue() {
      overdue = true;
      shard.run(TentativeAnswers.this::look);
    }

    boolean safe() {
      return withNeighbour || journaled();
    }

    boolean journaled() {
      return commit <= journaledCommit;
    }

    void send(List<Held> answers) {
      answers.forEach(it -> TentativeAnswers.this.send(it, commit));
      answers.clear();
    }

    void endBriefWait() {
      if (shard.site().unjournaledKeys().canBeNotedAbroad(shard.number())) {
        waitedBriefly = true;
        giveWhatWaitedForStore();
      }
    }

    boolean waitedLongEnough(long nowMs) {
      return nowMs >= untilMs
          || ((overdue || withNeighbour) && (storeProvedSlow || shard.lane().slow()));
    }

    void checkStoreIfDue(long nowMs) {
      if (!checking
          && (!safe() || !heldForStore.isEmpty())
          && nowMs - beganMs >= CommitPipeline.SLOW_MS) {
        checking = true;
        shard.afterCheck(
            () -> {
              storeProvedSlow = true;
              look();
            });
      }
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final JournalMirror mirror;
  private final ActorId id;

  /** Oldest first. An update is of no use to a successor without those before it. */
  private final ArrayDeque<Group> groups = new ArrayDeque<>(1);

  /** Groups that have given all their answers but those that are held for the store. */
  private final ArrayDeque<Group> awaitingStore = new ArrayDeque<>(0);

  private final ArrayDeque<NotedKey> noted = new ArrayDeque<>(0);
  private long awaitedCommit = -1;
  private long journaledCommit = -1;
  private int lastPartBytes;
  private boolean looking;

  TentativeAnswers(Shard shard, ActorId id) {
    this.shard = shard;
    this.loop = shard.site().loop();
    this.mirror = shard.site().mirror();
    this.id = id;
  }

  /** Makes later answers wait for an update that is about to join the journal's open batch. */
  void await(
      Journal journal, RecordedUpdate update, @Nullable StreamPosition position, Answer answer) {
    TailPart.Builder part = groups.isEmpty() ? null : groups.getLast().unsent;
    if (part == null || part.first() <= journal.closedThrough()) {
      if (!mirror.hasNeighbour()) {
        awaitOpenCommit();
        return;
      }
      part = new TailPart.Builder(journal.accepted() + 1, lastPartBytes);
      Group group = openGroup();
      group.unsent = part;
      group.offered = true;
      mirror.offer(shard.number(), shard.epoch(), group.commit, group);
    }
    part.add(update, position, answer);
  }

  /** Gives an answer that shows every update so far, once they are all safe. */
  void give(CallAttempt attempt, Answer answer, long issuedAtS) {
    Group newest = groups.peekLast();
    if (newest == null || (newest.overdue && shard.lane().slow())) {
      send(new Held(attempt, answer, issuedAtS), awaitedCommit);
      return;
    }
    List<Held> held = newest.held;
    if (!attempt.isQuery()) {
      attempt.expose();
      if (UnjournaledKeys.onlyTheStoreCanPlace(attempt.call()) && !shard.lane().slow()) {
        held = newest.heldForStore;
        if (held.isEmpty()) {
          shard.schedule(BRIEF_WAIT_MS, newest::endBriefWait);
        }
        lookSoon();
      }
      if (attempt.call().weightBytes() + AnswerCodec.payloadBytes(answer) > LIGHT_BYTES) {
        attempt.keepOnly(answer, id);
      }
    }
    held.add(new Held(attempt, answer, issuedAtS));
    newest.untilMs = Math.min(newest.untilMs, attempt.deadlineMs() - SPARE_MS);
  }

  /** As {@link #await}, for an update that no neighbour is to hold. */
  void awaitOpenCommit() {
    if (!(groups.peekLast() instanceof Group it
        && !it.offered
        && it.commit == shard.openCommit())) {
      openGroup().overdue = true;
      lookSoon();
    }
  }

  private Group openGroup() {
    Group group = new Group();
    groups.add(group);
    long commit = group.commit;
    if (commit != awaitedCommit) {
      awaitedCommit = commit;
      shard.afterCommit(() -> journaled(commit));
    }
    return group;
  }

  private void journaled(long commit) {
    journaledCommit = commit;
    mirror.stored(shard.number(), shard.epoch(), commit);
    List<Long> hashes = new ArrayList<>(0);
    while (noted.peek() instanceof NotedKey oldest && oldest.commit() <= commit) {
      hashes.add(noted.remove().hash());
    }
    if (!hashes.isEmpty()) {
      shard.site().unjournaledKeys().journaled(shard.number(), hashes);
    }
    giveWhatIsSafe();
  }

  private void giveWhatIsSafe() {
    while (groups.peek() instanceof Group oldest && oldest.safe()) {
      giveOldest();
    }
    giveWhatWaitedForStore();
  }

  private void giveWhatWaitedForStore() {
    while (awaitingStore.peek() instanceof Group oldest
        && (oldest.journaled()
            || ((oldest.waitedBriefly || oldest.waitedLongEnough(loop.millis()))
                && shard.tenure().held()))) {
      awaitingStore.remove();
      oldest.send(oldest.heldForStore);
    }
  }

  /** Ends the waits that have lasted long enough. */
  private void look() {
    long nowMs = loop.millis();
    while (groups.peek() instanceof Group oldest
        && (oldest.safe() || (oldest.waitedLongEnough(nowMs) && shard.tenure().held()))) {
      giveOldest();
    }
    giveWhatWaitedForStore();
    lookSoon();
  }

  private void lookSoon() {
    if (!looking && !(groups.isEmpty() && awaitingStore.isEmpty())) {
      looking = true;
      shard.schedule(LOOK_AGAIN_MS, this::lookAgain);
    }
  }

  private void lookAgain() {
    looking = false;
    look();
    long nowMs = loop.millis();
    groups.forEach(group -> group.checkStoreIfDue(nowMs));
    awaitingStore.forEach(group -> group.checkStoreIfDue(nowMs));
  }

  private void giveOldest() {
    Group oldest = groups.remove();
    oldest.send(oldest.held);
    if (!oldest.heldForStore.isEmpty()) {
      awaitingStore.add(oldest);
    }
  }

  private void send(Held it, long commit) {
    if (commit > journaledCommit
        && shard.site().unjournaledKeys().answering(it.attempt().call()) instanceof Long hash) {
      noted.add(new NotedKey(hash, commit));
    }
    it.attempt().answer(it.answer(), it.issuedAtS());
  }
}
