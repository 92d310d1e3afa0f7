package dev.tern.server.guard;

import static dev.tern.server.guard.WrappedMemoryErrorTest.fake;
import static dev.tern.server.guard.WrappedMemoryErrorTest.typeThat;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.TaskContext;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.TaskHooks;
import dev.tern.api.spi.weave.WorkSite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task uses a library that was compiled without Tern's processor. */
final class WovenLibraryTest {
  private static final class OwnFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new OwnFuture<>();
    }
  }

  private static final TaskContext CONTEXT =
      fake(TaskContext.class, it -> it.equals("newFuture") ? new OwnFuture<>() : "key");

  @TempDir Path app;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DONE.thenRun(() -> {})",
        "CompletableFuture.allOf(DONE, DONE).thenRun(() -> {})",
        "java.util.Optional.<Runnable>of(() -> {}).map(DONE::thenRun).get()",
        "java.util.Optional.<Runnable>of(() -> {}).map(((CompletionStage<?>) DONE)::thenRun).get()"
      })
  void itsStagesAreTheTasksOwn(String stage) throws Exception {
    Supplier<?> library = load(stage);

    assertThat(library.get()).isExactlyInstanceOf(CompletableFuture.class);
    Object inTask = ScopedValue.where(TaskHooks.RUNNING, CONTEXT).call(library::get);
    assertThat(inTask).isInstanceOf(OwnFuture.class);
  }

  @Test
  void itsWorkSaysWhereItWasWritten() throws Exception {
    List<?> work = (List<?>) load("java.util.List.<Callable<?>>of(() -> \"a\", () -> \"b\")").get();

    WorkSite first = WorkSite.of(work.getFirst().getClass());
    WorkSite second = WorkSite.of(work.getLast().getClass());
    assertThat(List.of(first.method(), second.index())).isEqualTo(List.of("Library.get", 1));
    assertThat(first.code()).isNotEqualTo(second.code());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exceptionally(_ -> null)",
        "exceptionallyCompose(_ -> CompletableFuture.completedFuture(null))",
        "handle((_, _) -> null)"
      })
  void noHandlerSwallowsALackOfMemory(String handler) throws Exception {
    Supplier<?> library = load("DONE.thenRun(() -> { throw new OutOfMemoryError(); })." + handler);
    var type = new GuardedType<>(typeThat(_ -> library.get()), 60_000);

    assertThatThrownBy(() -> type.start(1, new Input(new byte[0]), CONTEXT).cancel(false))
        .matches(it -> it instanceof RunStopped stop && stop.kind() == RunStopped.Kind.MEMORY);
  }

  private Supplier<?> load(String expression) throws Exception {
    String source =
        """
        import java.util.concurrent.*;
        public class Library implements java.util.function.Supplier<Object> {
          static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(0);
          public Object get() { return %s; }
        }
        """
            .formatted(expression);
    Path file = Files.writeString(app.resolve("Library.java"), source);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", file.toString()))
        .isZero();
    try (var loader =
        new WeavingLoader(List.of(app.toUri().toURL()), List.of(), getClass().getClassLoader())) {
      return (Supplier<?>) loader.loadClass("Library").getConstructor().newInstance();
    }
  }
}
