package dev.tern.testkit.junit;

import dev.tern.api.InDoubt;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.spi.RunStopped;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What actors threw, other than on purpose. A caller is told nothing of it, but a test is. */
final class ActorExceptions {
  private static final int MOST_KEPT = 8;

  private final Set<String> printed = new HashSet<>();
  private final ArrayDeque<Throwable> recent = new ArrayDeque<>();

  /** A stopped run, which fails the test whatever its caller makes of it. */
  private @Nullable Throwable fatal;

  void note(Throwable thrown) {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof Rejected || cause instanceof Refused || cause instanceof InDoubt) {
      return;
    }
    if (cause instanceof RunStopped) {
      fatal = fatal == null ? cause : fatal;
    }
    // Nobody awaits a letter or a reminder, and a test need have no logger.
    if (printed.add(
        Arrays.stream(cause.getStackTrace()).limit(2).toList() + cause.getClass().getName())) {
      System.err.print("An actor threw ");
      cause.printStackTrace();
    }
    recent.removeIf(it -> it.toString().equals(cause.toString()));
    recent.add(cause);
    if (recent.size() > MOST_KEPT) {
      recent.remove();
    }
  }

  boolean failed() {
    return fatal != null;
  }

  void requireNoFailure() {
    if (fatal != null) {
      throw new AssertionError(fatal.getMessage(), fatal);
    }
  }

  /**
   * Adds the latest exceptions to the failure of a call, so that their stacks show with its own.
   */
  <T extends Throwable> T explain(T failure) {
    recent.forEach(failure::addSuppressed);
    recent.clear();
    return failure;
  }
}
