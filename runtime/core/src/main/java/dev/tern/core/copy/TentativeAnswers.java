package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.mirror.JournalMirror;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.UnjournaledKeys;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds a copy's tentative answers until the updates that they show would outlive this host. They
 * wait for the journal, and only if that is late do they make do with a neighbour's memory. An
 * update that {@linkplain UnjournaledKeys#onlyTheStoreCanPlace only the store can place} waits on
 * alone, unless the store is away.
 *
 * <p>If no neighbour can hold them, they leave once the store proves slow. It does so if it passes
 * a fence check while their commit is overdue. Amid silence the fault may be this host's own, and
 * they wait until the host would have noticed that.
 */
final class TentativeAnswers {
  /** Longer than a host takes to notice that it may have been replaced. */
  private static final int JOURNAL_WAIT_MS = 1000;

  private static final int LOOK_AGAIN_MS = 25;
  private static final int CHECK_AGAIN_MS = 100;

  /**
   * A call that has waited for other things stops waiting for the store this long before its end.
   */
  private static final int SPARE_MS = 75;

  /** A call and answer of this size are small beside what any open attempt is charged. */
  private static final int LIGHT_BYTES = 200;

  private static final long NO_COMMIT = Long.MAX_VALUE;

  private record Held(CallAttempt attempt, Answer answer, long issuedAtS) {}

  /** A key that is among the {@link UnjournaledKeys} until its group is journaled. */
  private record NotedKey(long hash, Group group) {}

  /** Consecutive updates of one batch, and the answers that wait for them. */
  private final class Group implements JournalMirror.Updates {
    final long commit;
    final long beganMs = loop.millis();
    final List<Held> held = new ArrayList<>(1);
    final List<Held> heldForStore = new ArrayList<>(0);
    TailPart.@Nullable Builder unsent;
    boolean offered;
    boolean withNeighbour;
    boolean declined;
    long checksAtMs = Long.MIN_VALUE;
    boolean storeProvedSlow;
    long hurryAtMs = Long.MAX_VALUE;

    Group(long commit) {
      this.commit = commit;
    }

    @Override
    public byte[] pack() {
      byte[] bytes = Objects.requireNonNull(unsent).close(id);
      unsent = null;
      return bytes;
    }

    @Override
    public void answered(boolean isHeld) {
      withNeighbour = isHeld;
      declined = !isHeld;
      shard.run(TentativeAnswers.this::giveWhatIsDue);
    }

    boolean journaled() {
      return takenBy() <= journaledCommit;
    }

    long takenBy() {
      return commit == NO_COMMIT ? commitAfterLoad : commit;
    }

    boolean late(long nowMs) {
      return nowMs - beganMs >= CommitPipeline.SLOW_MS
          || nowMs >= hurryAtMs
          || shard.pipeline().late();
    }

    boolean mayLeave(long nowMs) {
      return withNeighbour
          || (offered && nowMs >= hurryAtMs)
          || (declined && (storeProvedSlow || shard.pipeline().slow() || storeIsOfNoUse(nowMs)));
    }

    boolean storeIsOfNoUse(long nowMs) {
      return nowMs >= Math.min(hurryAtMs, beganMs + JOURNAL_WAIT_MS)
          || commit == NO_COMMIT
          || shard.pipeline().stalled();
    }

    void send(List<Held> answers) {
      if (!journaled() && !answers.isEmpty()) {
        shard
            .host()
            .unjournaledKeys()
            .answering(
                shard.number(),
                shard.host().regionClock().nowMs(),
                answers.stream().map(it -> it.attempt().call()))
            .forEach(hash -> noted.add(new NotedKey(hash, this)));
      }
      answers.forEach(it -> it.attempt().answer(it.answer(), it.issuedAtS()));
      answers.clear();
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final JournalMirror mirror;
  private final ActorId id;

  /** Oldest first. An update is of no use to a successor without those before it. */
  private final ArrayDeque<Group> groups = new ArrayDeque<>(1);

  /** The newest of those, until they are late. */
  private final ArrayDeque<Group> unoffered = new ArrayDeque<>(1);

  /** Groups that have given all their answers but those that are held for the store. */
  private final ArrayDeque<Group> awaitingStore = new ArrayDeque<>(0);

  private final ArrayDeque<NotedKey> noted = new ArrayDeque<>(0);
  private @Nullable Group newest;
  private long awaitedCommit = -1;
  private long journaledCommit = -1;

  /** The one that takes the updates which came before the copy was loaded. */
  private long commitAfterLoad = NO_COMMIT;

  private boolean anyBeforeLoad;
  private boolean looking;

  TentativeAnswers(Shard shard, ActorId id) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.mirror = shard.host().mirror();
    this.id = id;
  }

  /** Makes later answers wait for an update that is about to join the journal's open batch. */
  void await(
      Journal journal, RecordedUpdate update, @Nullable StreamPosition position, Answer answer) {
    if (anyBeforeLoad && commitAfterLoad == NO_COMMIT) {
      // It is the stand-in's, and has its group.
      return;
    }
    TailPart.Builder part = groups.isEmpty() ? null : groups.getLast().unsent;
    if (part == null
        || part.first() <= journal.closedThrough()
        || groups.getLast().commit == NO_COMMIT) {
      part = new TailPart.Builder(journal.accepted() + 1, TailPart.OF_A_LOADED_COPY);
      open(awaitOpenBatch()).unsent = part;
      offerIfLate();
    }
    part.add(update, position, answer);
  }

  /** The same, for the {@code count}th update of a stand-in that began after {@code base}. */
  void awaitUnloaded(
      long base,
      int count,
      RecordedUpdate update,
      @Nullable StreamPosition position,
      Answer answer) {
    TailPart.Builder part = groups.isEmpty() ? null : groups.getLast().unsent;
    if (part == null) {
      part = new TailPart.Builder(base + count, base);
      openBeforeLoad().unsent = part;
      offerAll();
    }
    part.add(update, position, answer);
  }

  /** Says that the stand-in's updates are in the journal's open batch. */
  void loaded() {
    if (anyBeforeLoad) {
      shard.afterCommit(() -> mirror.loaded(shard.number(), shard.epoch()));
      commitAfterLoad = awaitOpenBatch();
    }
  }

  /** Says that the update which has just been awaited bears a task's stamp. */
  void addStamp(CallId key, TaskKeyStamp stamp) {
    Objects.requireNonNull(groups.getLast().unsent).add(new TailPart.Stamp(key, stamp));
  }

  /** Says that it is pooled. */
  void addKey(KeyPage.Entry key) {
    Objects.requireNonNull(groups.getLast().unsent).add(key);
  }

  /** Gives an answer that shows every update so far, once they are all safe. */
  void give(CallAttempt attempt, Answer answer, long issuedAtS) {
    Held it = new Held(attempt, answer, issuedAtS);
    if (!(groups.peekLast() instanceof Group last)) {
      if (newest == null || attempt.isQuery()) {
        attempt.answer(answer, issuedAtS);
      } else {
        newest.send(new ArrayList<>(List.of(it)));
      }
      return;
    }
    if (!attempt.isQuery()) {
      attempt.expose();
      // The copy, once it is loaded, is given the calls that its stand-in has not answered.
      if (last.commit != NO_COMMIT
          && attempt.call().weightBytes() + AnswerCodec.payloadBytes(answer) > LIGHT_BYTES) {
        attempt.keepOnly(answer, id);
      }
    }
    boolean unplaced = !attempt.isQuery() && UnjournaledKeys.onlyTheStoreCanPlace(attempt.call());
    (unplaced ? last.heldForStore : last.held).add(it);
    last.hurryAtMs = Math.min(last.hurryAtMs, attempt.deadlineMs() - SPARE_MS);
  }

  private Group open(long commit) {
    Group group = new Group(commit);
    newest = group;
    groups.add(group);
    unoffered.add(group);
    lookSoon();
    return group;
  }

  private Group openBeforeLoad() {
    if (!anyBeforeLoad) {
      anyBeforeLoad = true;
      mirror.unloaded(shard.number(), shard.epoch());
    }
    return open(NO_COMMIT);
  }

  private long awaitOpenBatch() {
    long commit = shard.openCommit();
    if (commit != awaitedCommit) {
      awaitedCommit = commit;
      shard.afterCommit(() -> journaled(commit));
    }
    return commit;
  }

  private void offerIfLate() {
    long nowMs = loop.millis();
    for (Group group : groups) {
      if (group.late(nowMs)) {
        offerAll();
        return;
      }
    }
  }

  private void offerAll() {
    while (unoffered.poll() instanceof Group group) {
      group.offered = true;
      long commit = Math.min(group.takenBy(), shard.openCommit());
      mirror.offer(shard.number(), shard.epoch(), commit, group);
    }
  }

  private void journaled(long commit) {
    journaledCommit = commit;
    mirror.stored(shard.number(), shard.epoch(), commit);
    List<Long> hashes = new ArrayList<>(0);
    while (noted.peek() instanceof NotedKey oldest && oldest.group().journaled()) {
      hashes.add(noted.remove().hash());
    }
    if (!hashes.isEmpty()) {
      shard.host().unjournaledKeys().journaled(shard.number(), hashes);
    }
    giveWhatIsDue();
    if (newest != null && newest.journaled()) {
      newest = null;
    }
  }

  private void giveWhatIsDue() {
    long nowMs = loop.millis();
    while (groups.peek() instanceof Group oldest
        && (oldest.journaled() || (oldest.mayLeave(nowMs) && shard.lease().held()))) {
      groups.remove();
      if (!oldest.offered) {
        unoffered.remove();
      }
      oldest.send(oldest.held);
      if (!oldest.heldForStore.isEmpty()) {
        awaitingStore.add(oldest);
      }
    }
    while (awaitingStore.peek() instanceof Group oldest
        && (oldest.journaled() || (oldest.storeIsOfNoUse(nowMs) && shard.lease().held()))) {
      awaitingStore.remove();
      oldest.send(oldest.heldForStore);
    }
  }

  private void lookSoon() {
    if (!looking && !(groups.isEmpty() && awaitingStore.isEmpty())) {
      looking = true;
      shard.schedule(LOOK_AGAIN_MS, this::lookAgain);
    }
  }

  private void lookAgain() {
    looking = false;
    giveWhatIsDue();
    offerIfLate();
    groups.forEach(this::checkStoreIfDeclined);
    lookSoon();
  }

  private void checkStoreIfDeclined(Group group) {
    long nowMs = loop.millis();
    if (group.declined
        && nowMs >= group.checksAtMs
        && group.late(nowMs)
        && !group.mayLeave(nowMs)) {
      group.checksAtMs = nowMs + CHECK_AGAIN_MS;
      shard
          .pipeline()
          .probe(
              shard,
              () -> {
                group.storeProvedSlow = true;
                giveWhatIsDue();
              });
    }
  }
}
