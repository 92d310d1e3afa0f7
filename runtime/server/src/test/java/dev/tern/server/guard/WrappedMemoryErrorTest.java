package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lack of memory is never an ordinary bug of the actor, which every host would meet alike. */
class WrappedMemoryErrorTest {
  private static final byte[] NOTHING = {};
  private static final TaskContext CONTEXT = fake(TaskContext.class, _ -> "key");

  /** A bare type stands for Tern's own code on either side of the guard. */
  @ParameterizedTest
  @ValueSource(strings = {"create", "onCreate", "writeState", "readState"})
  void anErrorOutsideTheGuardGetsNoVerdict(String failing) {
    ActorType<?> type = typeThat(method -> method.equals(failing) ? runOut() : usual(method));
    var failures = new ActorFailures(() -> 0);
    var state =
        new LiveState(
            type,
            ActorId.of(1, "key"),
            NOTHING,
            0,
            () -> SchemaHistory.NONE,
            new Output(),
            failures);
    var update = new RecordedUpdate(CallId.NONE, 7, Request.ANY_VERSION, 0, NOTHING, 0, 0);

    assertThatThrownBy(() -> state.applyAndEncode(update)).isInstanceOf(OutOfMemoryError.class);
    assertThat(failures.counts()).isEmpty();
  }

  @Test
  void aRunThatThrowsItWrappedIsStopped() {
    var type =
        new GuardedType<>(
            typeThat(_ -> CompletableFuture.completedFuture(1).thenApply(_ -> runOut()).join()),
            60_000);

    assertThatThrownBy(type::create).matches(WrappedMemoryErrorTest::isStopForMemory);
    assertThatThrownBy(() -> type.isAsLoaded(null))
        .matches(WrappedMemoryErrorTest::isStopForMemory);
  }

  @Test
  void aTaskWhoseFirstStepKeptItInAFutureIsStopped() {
    var done = CompletableFuture.completedFuture(NOTHING);
    var type = new GuardedType<>(typeThat(_ -> done.thenApply(_ -> runOut())), 60_000);

    assertThatThrownBy(() -> type.start(1, new Input(NOTHING), CONTEXT).cancel(false))
        .matches(WrappedMemoryErrorTest::isStopForMemory);
  }

  @Test
  void soIsOneWhoseLaterStepDid() {
    var work = new CompletableFuture<String>();
    var task =
        new GuardedTask(
            new ActorCode("a test", null, 60_000),
            1,
            fake(
                TaskContext.class,
                method ->
                    switch (method) {
                      case "blocking" -> work;
                      case "newFuture" -> new CompletableFuture<>();
                      default -> "key";
                    }));
    ActorType<?> type = typeThat(_ -> task.context().blocking(() -> "").thenApply(_ -> runOut()));
    CompletableFuture<byte[]> outcome = task.start(type, new Input(NOTHING));

    work.complete("done");

    assertThat(outcome.exceptionNow()).matches(WrappedMemoryErrorTest::isStopForMemory);
  }

  private static boolean isStopForMemory(Throwable thrown) {
    return thrown instanceof RunStopped it && it.kind() == RunStopped.Kind.MEMORY;
  }

  private static Object runOut() {
    throw new OutOfMemoryError("Java heap space");
  }

  private static @Nullable Object usual(String method) {
    return switch (method) {
      case "create", "readState" -> "an actor";
      case "alwaysReadsBack", "onlyReads", "isTimeless" -> false;
      default -> null;
    };
  }

  /** A type with one update, which does as the function does with the name of what is called. */
  static ActorType<?> typeThat(Function<String, @Nullable Object> does) {
    return fake(
        ActorType.class,
        method ->
            switch (method) {
              case "name" -> "Glutton";
              case "id" -> 1;
              case "instances" -> Instances.SINGLE;
              case "hashCode" -> 1;
              case "equals" -> true;
              case "method" ->
                  fake(
                      ActorMethod.class,
                      it ->
                          switch (it) {
                            case "kind" -> ActorMethod.Kind.UPDATE;
                            case "parameters" -> List.of();
                            default -> "eat";
                          });
              default -> does.apply(method);
            });
  }

  static <T> T fake(Class<T> kind, Function<String, @Nullable Object> does) {
    return kind.cast(
        Proxy.newProxyInstance(
            kind.getClassLoader(),
            new Class<?>[] {kind},
            (_, method, _) -> does.apply(method.getName())));
  }
}
