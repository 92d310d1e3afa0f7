package dev.tern.core.host;

import dev.tern.api.Instances;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.LiveState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a method that awaits other actors. It holds no actor and no state, so it blocks
 * nothing. Its updates take ids derived from its own, so running it again applies none of them
 * twice.
 */
final class Task implements TaskContext {
  private static final Logger LOG = LoggerFactory.getLogger(Task.class);

  /** Any later, an update that another run of the task made may have been forgotten. */
  private static final long MAY_UPDATE_FOR_MS = 3 * 60_000;

  private static final Answer TOO_LATE =
      new Answer.Refused(
          Answer.Cause.TIMED_OUT, "a task may make updates for three minutes; split the work");

  private final Shard shard;
  private final Caller caller;
  private final Services services;
  private final SlowTasks slowTasks;
  private final Attempt attempt;
  private final CallMessage.Call call;
  private final long beganMs;
  private final Map<ActorId, Integer> updatesByCallee = new HashMap<>();

  /** The highest version of the task's own actor that it has seen. */
  private long version;

  /** Whether some call ended with no outcome, so that a failure of the task need not be final. */
  private boolean interrupted;

  /** Null until the task has finished; then the attempts that waited for it besides its own. */
  private @Nullable List<Attempt> retries;

  Task(Shard shard, Caller caller, Services services, SlowTasks slowTasks, Attempt attempt) {
    this.shard = shard;
    this.caller = caller;
    this.services = services;
    this.slowTasks = slowTasks;
    this.attempt = attempt;
    this.call = attempt.call();
    this.beganMs = shard.site().loop().millis();
  }

  void start() {
    shard.site().stats().add(Stats.Event.TASK);
    if (call.ifVersion() != Request.ANY_VERSION) {
      attempt.answer(
          new Answer.Invalid(
              Answer.Flaw.MALFORMED, "a task is not atomic; put ifVersion on one of its updates"));
      return;
    }
    if (shard.clock().longUnconfirmed()) {
      shard.confirmClock(() -> unlessRemembered(this::run));
    } else {
      unlessRemembered(this::run);
    }
  }

  @Override
  public String key() {
    return call.actor().key();
  }

  @Override
  public void call(Request asked, Consumer<Answer> listener) {
    Request request = asked.withTrace(call.trace());
    ActorType<?> type = request.method().type();
    ActorId callee = ActorId.of(type.id(), request.key());
    Consumer<Answer> watched =
        answer -> {
          interrupted |= answer instanceof Answer.Refused || answer instanceof Answer.InDoubt;
          if (answer instanceof Answer.Confirmed it && callee.equals(call.actor())) {
            version = Math.max(version, it.version());
          }
          listener.accept(answer);
        };
    boolean query = request.method().kind() == ActorMethod.Kind.QUERY;
    if (!query && shard.site().loop().millis() - beganMs > MAY_UPDATE_FOR_MS) {
      shard.site().loop().execute(() -> watched.accept(TOO_LATE));
      return;
    }
    if (query || request.idempotencyKey() != null) {
      caller.call(request, watched);
      return;
    }
    CallId id = call.id().child(call.actor(), updatesByCallee.merge(callee, 1, Integer::sum));
    // A tentative update may outlive the task, and so must not depend on the floor of the task's
    // caller.
    boolean named = id.named() || type.instances() == Instances.MULTI;
    caller.call(request, new CallId(named, id.client(), id.sequence()), call.floor(), watched);
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    caller.inquire(receipt, listener);
  }

  @Override
  public String mintKey() {
    return caller.mintKey();
  }

  @Override
  public <S> S service(Class<S> type) {
    return services.get(type);
  }

  @Override
  public <T> CompletableFuture<T> blocking(Callable<T> work) {
    Loop loop = shard.site().loop();
    CompletableFuture<T> done = new CompletableFuture<>();
    Runnable errand =
        () -> {
          try {
            T result = work.call();
            loop.execute(() -> done.complete(result));
          } catch (Throwable e) {
            loop.execute(() -> failed(done, e));
          }
        };
    if (retries == null) {
      slowTasks.begin(call);
    }
    if (!loop.offload(errand)) {
      failed(done, new Refused(Answer.Cause.OVERLOADED, "too much blocking work is under way"));
    }
    return done;
  }

  /** Only a {@link Rejected} is the work's last word. A retry may fare better with the rest. */
  private void failed(CompletableFuture<?> work, Throwable cause) {
    if (!(cause instanceof Rejected)) {
      LOG.warn("blocking work of {} failed: {}", attempt.method(), cause.toString());
      interrupted = true;
    }
    work.completeExceptionally(cause);
  }

  private void run() {
    if (attempt.answered()) {
      return;
    }
    attempt.expose();
    if (slowTasks.join(attempt)) {
      return;
    }
    CompletableFuture<byte[]> running;
    try {
      running = attempt.method().type().start(call.method(), new Input(call.arguments()), this);
    } catch (Malformed e) {
      attempt.answer(
          new Answer.Invalid(
              Answer.Flaw.MALFORMED, "the arguments do not fit the method: " + e.getMessage()));
      return;
    } catch (Throwable e) {
      running = CompletableFuture.failedFuture(e);
    }
    var _ =
        running.whenComplete(
            (result, failure) ->
                shard.site().loop().execute(() -> shard.run(() -> finish(result, failure))));
  }

  private void finish(byte @Nullable [] result, @Nullable Throwable failure) {
    retries = slowTasks.end(call);
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (cause != null && interrupted) {
      tell(
          Attempt::answer,
          new Answer.InDoubt(
              "an actor or service that the task called did not answer; retry with the same id"));
      return;
    }
    Answer answer = cause == null ? success(result) : LiveState.rejection(cause);
    if (!call.id().named()) {
      tell(Attempt::answer, answer);
      return;
    }
    unlessRemembered(
        () -> {
          shard.memories().keep(memoryKey(), call.method(), answer);
          tell(Attempt::answerAfterCommit, answer);
        });
  }

  private void tell(BiConsumer<Attempt, Answer> how, Answer answer) {
    how.accept(attempt, answer);
    if (retries != null) {
      retries.forEach(retry -> how.accept(retry, answer));
    }
  }

  private Answer success(byte @Nullable [] result) {
    return result != null && result.length > Limits.RESULT_BYTES
        ? LiveState.RESULT_TOO_LARGE
        : new Answer.Confirmed(version, result);
  }

  private void unlessRemembered(Runnable otherwise) {
    if (!call.id().named()) {
      otherwise.run();
      return;
    }
    shard
        .memories()
        .recall(
            memoryKey(),
            memory -> {
              if (memory == null) {
                otherwise.run();
              } else {
                tell(Attempt::answerAfterCommit, memory.answerTo(call));
              }
            });
  }

  private byte[] memoryKey() {
    return Keys.memory(call.actor(), shard.site().cluster().region(), call.id());
  }
}
