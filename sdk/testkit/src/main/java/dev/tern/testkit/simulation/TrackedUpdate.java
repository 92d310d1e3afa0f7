package dev.tern.testkit.simulation;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.ProbedActor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One update of a {@link ReceiptSimulation}, with all that its calls and its receipts heard. */
final class TrackedUpdate {
  /** One call of the update, or one question about its receipt. */
  record Asking(SimClient client, boolean inquiry, long startMs, List<ObservedAnswer> heard) {
    @Override
    public String toString() {
      return "%s by %s at %d ms heard %s"
          .formatted(inquiry ? "an inquiry" : "a call", client.process(), startMs, heard);
    }
  }

  final ProbedActor subject;
  final long tag;
  final Request request;
  final long firstSentMs;
  final List<Asking> askings = new ArrayList<>();

  /** The name of the region in which its idempotency key is being decided. */
  String home;

  /** A region that knows its verdict, once somebody has heard that. */
  @Nullable SimRegion decidedIn;

  @Nullable UpdateReceipt receipt;

  TrackedUpdate(ProbedActor subject, long tag, Request request, String home, long nowMs) {
    this.subject = subject;
    this.tag = tag;
    this.request = request;
    this.home = home;
    this.firstSentMs = nowMs;
  }

  static boolean isVerdict(Answer answer) {
    return answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected;
  }

  boolean keyed() {
    return request.idempotencyKey() != null && !numberedByPlayer();
  }

  boolean numberedByPlayer() {
    return NumberedKey.of(request) != null;
  }

  /** The first call under a key that can be pooled is a socket's, and not the client's own. */
  boolean cameBySocket(Asking asking) {
    return askings.getFirst().heard() == asking.heard()
        && NumberedKey.of(request) instanceof NumberedKey key
        && key.page() != null;
  }

  /** Whether its outcome must still be kept, with a minute to spare for the asking. */
  boolean youngAt(long nowMs) {
    return nowMs - firstSentMs < 14 * 60_000;
  }

  @Override
  public String toString() {
    return "%s update %d of %s, with %s, where %s"
        .formatted(keyed() ? "keyed" : "numbered", tag, subject, receipt, askings);
  }
}
