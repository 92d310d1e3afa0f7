package dev.tern.lanternfall;

import dev.tern.api.Context;
import dev.tern.api.Rejected;
import dev.tern.api.Retry;
import dev.tern.api.Services;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs calls at once, through the generated codecs, which is enough to test the game's rules. */
record InMemoryTern(Map<String, byte[]> states, RandomGenerator random, String key)
    implements TaskContext, Context {
  private static final Services SERVICES =
      Services.NONE.with(ChatFilter.class, new ChatFilter()).with(AppStore.class, new AppStore());

  InMemoryTern() {
    this(new HashMap<>(), new Random(1), "");
  }

  @Override
  public void call(Request request, Consumer<Answer> listener) {
    InMemoryTern context = new InMemoryTern(states, random, request.key());
    ActorMethod method = request.method();
    Input arguments = new Input(request.arguments());
    if (method.kind() == ActorMethod.Kind.TASK) {
      byte[] result = method.type().start(method.id(), arguments, context).resultNow();
      listener.accept(new Answer.Confirmed(0, result));
    } else {
      listener.accept(context.invoke(method.type().with(SERVICES), method.id(), arguments));
    }
  }

  private <A> Answer invoke(ActorType<A> type, int methodId, Input arguments) {
    String name = type.name() + "/" + key;
    A actor = type.readState(new Input(states.getOrDefault(name, new byte[0])));
    Output result = new Output();
    try {
      type.invoke(actor, methodId, arguments, this, result);
    } catch (Rejected rejected) {
      return new Answer.Rejected(rejected.getMessage(), false);
    }
    Output state = new Output();
    type.writeState(actor, state);
    states.put(name, state.toBytes());
    return new Answer.Confirmed(0, result.toBytes());
  }

  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    listener.accept(new Answer.Invalid(Answer.Flaw.NOT_FOUND, "nothing is tentative here"));
  }

  @Override
  public <S> S service(Class<S> type) {
    return SERVICES.get(type);
  }

  @Override
  public <T> CompletableFuture<T> blocking(Callable<T> work) {
    try {
      return CompletableFuture.completedFuture(work.call());
    } catch (Exception e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public <T> CompletableFuture<T> blocking(Retry policy, Callable<T> work) {
    return blocking(work);
  }

  @Override
  public CompletableFuture<Instant> sleep(Duration time) {
    return sleepUntil(now().plus(time));
  }

  @Override
  public CompletableFuture<Instant> sleepUntil(Instant time) {
    return CompletableFuture.completedFuture(time);
  }

  /** No call takes any time here. */
  @Override
  public TaskContext within(Duration limit) {
    return this;
  }

  @Override
  public String mintKey() {
    return "minted-" + random.nextLong();
  }

  @Override
  public Instant now() {
    return Instant.EPOCH;
  }
}
