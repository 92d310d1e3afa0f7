package dev.tern.core.watch;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.WatchKey;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.effects.PresenceReport;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import java.util.function.Consumer;

/**
 * Tells an actor, wherever it is, when this region's watchers of one question come and go. In
 * between, the shard's {@link RollCalls} keep its hold alive. It outlives its question until the
 * actor has heard of the last one's going.
 */
final class PresenceReporter implements Peer {
  private static final long RETRY_MS = 500;

  /** By then the actor has ended the hold for its silence. */
  private static final long LONGEST_GOODBYE_MS = 12_000;

  /** Longer than any call is given once it has begun. */
  private static final long HELD_UP_MS = 3000;

  /** What the actor was last told, and has confirmed. */
  private enum Told {
    UNKNOWN,
    PRESENT,
    GONE
  }

  final long id;
  final WatchKey question;
  private final StandingQueries topics;
  private final Consumer<Answer> onRejection;
  private String caller = "";
  private boolean present;

  /** The last sign of life of those who have gone, and when the last of them did. */
  private long aliveAtMs = Long.MIN_VALUE;

  private long goneAtMs;
  private Told told = Told.GONE;

  /** What the report under way tells. Unknown if none is, or if it has become outdated. */
  private Told telling = Told.UNKNOWN;

  /** From a report being sent to the end of any rest after it. */
  private boolean busy;

  private long reportedAtMs;
  private int region;

  PresenceReporter(StandingQueries topics, WatchKey question, Consumer<Answer> onRejection) {
    this.id = topics.shard.host().loop().random().nextLong();
    this.topics = topics;
    this.question = question;
    this.onRejection = onRejection;
  }

  /** Where the actor has the hold. */
  int region() {
    return region;
  }

  void present(String watcher) {
    if (!present) {
      present = true;
      caller = watcher;
      reportIfNews();
    }
  }

  /** One watcher has gone, or fallen silent, after this last sign of life. */
  void gone(long lastAliveAtMs, boolean othersAreLeft) {
    aliveAtMs = Math.max(aliveAtMs, lastAliveAtMs);
    if (present && !othersAreLeft) {
      present = false;
      goneAtMs = nowMs();
      telling = Told.UNKNOWN;
      reportIfNews();
    }
  }

  /** Says that the actor may have no hold of this reporter any more. */
  void doubt() {
    told = Told.UNKNOWN;
    reportIfNews();
  }

  @Override
  public boolean send(Message message) {
    if (message instanceof CallMessage.Reply reply) {
      topics.shard.host().loop().execute(() -> topics.shard.run(() -> answered(reply.answer())));
    }
    return true;
  }

  private void answered(Answer answer) {
    if (present && nowMs() - reportedAtMs > HELD_UP_MS) {
      topics.shard.host().cluster().watcherDelays().note();
    }
    switch (answer) {
      case Answer.Confirmed it when it.result() instanceof byte[] result -> {
        region = new Input(result).readVarInt();
        told = telling;
        goOn();
      }
      case Answer.Rejected _, Answer.Invalid _ -> {
        busy = false;
        present = false;
        told = Told.GONE;
        topics.rollCalls.list(this, false);
        expect(false);
        onRejection.accept(answer);
      }
      default -> topics.shard.schedule(RETRY_MS, this::goOn);
    }
  }

  private void goOn() {
    busy = false;
    reportIfNews();
  }

  private void reportIfNews() {
    long nowMs = nowMs();
    Told truth = present ? Told.PRESENT : Told.GONE;
    // A hold that is in doubt may well be there, and must not end while the report waits.
    topics.rollCalls.list(this, present && region != 0);
    expect(present && told != Told.PRESENT);
    if (busy || told == truth || (!present && nowMs - goneAtMs > LONGEST_GOODBYE_MS)) {
      return;
    }
    busy = true;
    reportedAtMs = nowMs;
    told = Told.UNKNOWN;
    telling = truth;
    long silentMs = present ? 0 : Math.max(1, nowMs - aliveAtMs);
    byte[] report =
        new PresenceReport(question.method(), question.arguments(), id, silentMs).toBytes();
    String name = CallerNames.isPlayer(caller) ? caller : CallerNames.ofWatch(question.arguments());
    WatchKey asked = new WatchKey(question.actor(), LetterBatch.METHOD, View.LATEST, report, 0);
    topics.desk.door.accept(this, asked.call().withCaller(name));
  }

  private void expect(boolean isUnheard) {
    topics.ownership.holds().expect(question.actor(), id, question.arguments(), isUnheard);
  }

  private long nowMs() {
    return topics.shard.host().loop().millis();
  }
}
