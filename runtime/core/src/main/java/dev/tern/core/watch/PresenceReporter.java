package dev.tern.core.watch;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.WatchKey;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.effects.PresenceReport;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import java.util.function.Consumer;

/** Tells an actor, wherever it is, each time that this region's watchers of one question renew. */
final class PresenceReporter implements Peer {
  /** A watcher asks again after each change, and at least twice in a lease. */
  private static final long LEAST_GAP_MS = 1000;

  private static final long RETRY_MS = 200;

  private final StandingQueries topics;
  private final WatchKey report;
  private final Consumer<Answer> onRejection;
  private long heardAtMs;
  private long nextAtMs = Long.MIN_VALUE;
  private boolean underWay;

  PresenceReporter(StandingQueries topics, WatchKey question, Consumer<Answer> onRejection) {
    this.topics = topics;
    this.report =
        new WatchKey(
            question.actor(),
            LetterBatch.METHOD,
            View.LATEST,
            new PresenceReport(question.method(), question.arguments()).toBytes());
    this.onRejection = onRejection;
  }

  /** Says that a watcher is still there. */
  void heard() {
    heardAtMs = nowMs();
    if (!underWay && heardAtMs >= nextAtMs) {
      report();
    }
  }

  @Override
  public boolean send(Message message) {
    if (message instanceof CallMessage.Reply reply) {
      topics.shard.schedule(
          reply.answer() instanceof Answer.Refused ? RETRY_MS : 0, () -> answered(reply.answer()));
    }
    return true;
  }

  private void report() {
    underWay = true;
    nextAtMs = nowMs() + LEAST_GAP_MS;
    topics.desk.door.accept(this, report.call());
  }

  private void answered(Answer answer) {
    underWay = false;
    if (answer instanceof Answer.Rejected || answer instanceof Answer.Invalid) {
      onRejection.accept(answer);
    } else if (!(answer instanceof Answer.Confirmed)
        && nowMs() - heardAtMs < CallMessage.Await.RENEW_MS) {
      report();
    }
  }

  private long nowMs() {
    return topics.shard.site().loop().millis();
  }
}
