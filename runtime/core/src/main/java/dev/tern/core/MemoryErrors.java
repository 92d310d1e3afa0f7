package dev.tern.core;

import org.jspecify.annotations.Nullable;

/** Finds a lack of heap that a future or a library has wrapped in an exception of its own. */
public final class MemoryErrors {
  private static final int MAX_CAUSES = 8;

  private MemoryErrors() {}

  /**
   * The error, if it is the throwable or among its causes. A lack of direct buffers or of threads
   * does not count: it fails one connection or call, and passes.
   */
  public static @Nullable OutOfMemoryError within(@Nullable Throwable thrown) {
    Throwable cause = thrown;
    for (int i = 0; i < MAX_CAUSES && cause != null; i++, cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError error) {
        String message = String.valueOf(error.getMessage());
        return message.contains("direct") || message.contains("thread") ? null : error;
      }
    }
    return null;
  }
}
