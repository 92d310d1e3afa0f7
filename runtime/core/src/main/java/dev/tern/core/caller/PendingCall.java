package dev.tern.core.caller;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A call that awaits its first answer. As it stands, it passes that answer on and is done. */
class PendingCall extends PendingRequest {
  private static final Logger LOG = LoggerFactory.getLogger(Caller.class);

  final CallId id;
  final Consumer<Answer> listener;
  private final long floor;

  /** Whether an earlier call under this id may have been applied. */
  boolean calledBefore;

  @Nullable Pooling pooling;

  PendingCall(ActorId actor, Request request, CallId id, long floor, Consumer<Answer> listener) {
    super(actor, request);
    this.id = id;
    this.floor = floor;
    this.listener = listener;
  }

  /** One listener's failure must not cost the others their answers. */
  static void tell(Consumer<Answer> listener, Answer answer) {
    try {
      listener.accept(answer);
    } catch (Throwable e) {
      survive("A call's listener", e);
    }
  }

  /** Logs what the application's code threw, unless the node's own guards must get it. */
  static void survive(String culprit, Throwable thrown) {
    if (thrown instanceof OutOfMemoryError || thrown instanceof RunStopped) {
      throw (Error) thrown;
    }
    LOG.error("{} threw", culprit, thrown);
  }

  @Override
  final boolean outlivesRegion() {
    return id.named() || super.outlivesRegion();
  }

  /** Whether it is pooled, and its number stays open for the repeat that this answer will bring. */
  final boolean isHeldAfter(Answer answer) {
    return pooling instanceof Pooling.Key
        && (answer instanceof Answer.InDoubt || (calledBefore && answer instanceof Answer.Refused));
  }

  View view() {
    return Objects.requireNonNull(request).view();
  }

  long floor() {
    return floor;
  }

  @Override
  final CallMessage message(long ticket) {
    Request it = Objects.requireNonNull(request);
    return new CallMessage.Call(
        ticket,
        actor,
        it.method().id(),
        id,
        floor(),
        view(),
        it.ifVersion(),
        it.moveHere(),
        it.arguments(),
        it.trace(),
        region,
        place == null ? null : place.sending(region),
        doubtful || calledBefore,
        era,
        it.caller(),
        bornMs,
        it.method().resultMark(),
        pooling,
        deadline);
  }

  @Override
  void answered(Answer answer, long issuedAtS) {
    tell(listener, answer);
  }

  final UpdateReceipt receipt(long issuedAtS) {
    return new UpdateReceipt(
        region,
        actor,
        Objects.requireNonNull(request).method().id(),
        id,
        issuedAtS,
        pooling instanceof Pooling.Page page ? page : null);
  }
}
