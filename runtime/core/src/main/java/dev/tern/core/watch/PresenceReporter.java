package dev.tern.core.watch;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.WatchKey;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.effects.PresenceReport;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import java.util.function.Consumer;

/** Tells an actor, wherever it is, when this region's watchers of one question last showed life. */
final class PresenceReporter implements Peer {
  /** A watcher asks again after each change, and at least twice in a lease. */
  private static final long LEAST_GAP_MS = 1000;

  private static final long RETRY_MS = 200;

  /** One sign of life may be told many times, and seems to move by the delay of the messages. */
  private static final long JITTER_MS = 50;

  /** An older sign of life is not passed on, lest he who has gone should join again. */
  private static final long NEWS_FOR_MS = 7000;

  private final StandingQueries topics;
  private final WatchKey question;
  private final Consumer<Answer> onRejection;
  private String caller = "";
  private long aliveAtMs = Long.MIN_VALUE;
  private long toldAliveAtMs = Long.MIN_VALUE;
  private long sentAtMs;

  /** From a report being sent to the end of the rest after it. */
  private boolean busy;

  PresenceReporter(StandingQueries topics, WatchKey question, Consumer<Answer> onRejection) {
    this.topics = topics;
    this.question = question;
    this.onRejection = onRejection;
  }

  void heard(Audience audience) {
    long atMs = nowMs() - audience.silentMs();
    if (atMs > aliveAtMs) {
      aliveAtMs = atMs;
      caller = audience.first();
      reportIfNews();
    }
  }

  @Override
  public boolean send(Message message) {
    if (message instanceof CallMessage.Reply reply) {
      switch (reply.answer()) {
        case Answer.Rejected _, Answer.Invalid _ -> onRejection.accept(reply.answer());
        case Answer.Confirmed _ -> rest(Math.max(0, sentAtMs + LEAST_GAP_MS - nowMs()));
        default -> {
          toldAliveAtMs = Long.MIN_VALUE;
          rest(RETRY_MS);
        }
      }
    }
    return true;
  }

  private void reportIfNews() {
    long nowMs = nowMs();
    if (busy || aliveAtMs <= toldAliveAtMs + JITTER_MS || nowMs - aliveAtMs > NEWS_FOR_MS) {
      return;
    }
    busy = true;
    sentAtMs = nowMs;
    toldAliveAtMs = aliveAtMs;
    byte[] report =
        new PresenceReport(question.method(), question.arguments(), nowMs - aliveAtMs).toBytes();
    String name = CallerNames.isPlayer(caller) ? caller : CallerNames.ofWatch(question.arguments());
    WatchKey asked = new WatchKey(question.actor(), LetterBatch.METHOD, View.LATEST, report, 0);
    topics.desk.door.accept(this, asked.call().withCaller(name));
  }

  private void rest(long restMs) {
    topics.shard.schedule(
        restMs,
        () -> {
          busy = false;
          reportIfNews();
        });
  }

  private long nowMs() {
    return topics.shard.host().loop().millis();
  }
}
