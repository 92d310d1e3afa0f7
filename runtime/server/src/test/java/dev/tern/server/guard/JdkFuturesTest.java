package dev.tern.server.guard;

import static dev.tern.server.guard.WrappedMemoryErrorTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.TaskContext;
import dev.tern.api.WorkFailed;
import java.io.IOException;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A task sees only the handlers of its own futures, so woven code gets no others. */
final class JdkFuturesTest {
  private static final class OfTask<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new OfTask<>();
    }
  }

  /** It is woven before it runs. */
  public static final class Joins
      implements Function<CompletableFuture<?>, List<CompletableFuture<?>>> {
    @Override
    public List<CompletableFuture<?>> apply(CompletableFuture<?> first) {
      CompletableFuture<?> all = first;
      for (int i = 0; i < 100_000; i++) {
        all = CompletableFuture.allOf(all);
      }
      return List.of(
          all,
          CompletableFuture.anyOf(first),
          CompletableFuture.completedFuture("done"),
          CompletableFuture.failedFuture(new IllegalStateException("failed")),
          new CompletableFuture<>());
    }
  }

  /** So is this. */
  public static final class Wording implements Function<Throwable, String> {
    @Override
    public String apply(Throwable failure) {
      return failure instanceof IOException it ? "bank: " + it : "failed";
    }
  }

  private final CompletableFuture<String> first = new CompletableFuture<>();

  @Test
  void withinATaskTheyAreItsOwnAndEndAlike() throws Exception {
    var joins = woven(Joins.class);
    TaskContext task = fake(TaskContext.class, _ -> new OfTask<>());
    List<CompletableFuture<?>> made;
    ActorThread thread = ActorThread.enter(new ActorCode("a test", null, 60_000), 0, task);
    try {
      made = joins.apply(first);
    } finally {
      thread.exit();
    }
    first.complete("first");

    assertThat(made).allMatch(OfTask.class::isInstance);
    assertThat(made.get(0)).isCompleted();
    assertThat(made.get(1).resultNow()).isEqualTo("first");
    assertThat(made.get(2).resultNow()).isEqualTo("done");
    assertThat(made.get(3).exceptionNow()).hasMessage("failed");
    assertThat(made.get(4)).isNotDone();
    assertThat(joins.apply(first)).noneMatch(OfTask.class::isInstance);
  }

  @Test
  void aWovenHandlerGoesOnPastATypeThatItsStandInLacks() throws Exception {
    var standIn = new WorkFailed(IOException.class.getName(), "declined", null);

    assertThat(woven(Wording.class).apply(standIn)).isEqualTo("failed");
  }

  @SuppressWarnings("unchecked") // It is a copy of that class.
  static <T, R> Function<T, R> woven(Class<? extends Function<T, R>> type) throws Exception {
    try (var in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      byte[] bytes =
          CheckWeaver.weave(
              Objects.requireNonNull(in).readAllBytes(),
              ClassHierarchyResolver.defaultResolver(),
              new KnownCalls(_ -> Optional.empty()));
      Class<?> copy = MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
      return (Function<T, R>) copy.getConstructor().newInstance();
    }
  }
}
