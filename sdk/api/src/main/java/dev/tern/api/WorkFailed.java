package dev.tern.api;

import org.jspecify.annotations.Nullable;

/**
 * Stands for an exception of {@linkplain TaskContext#blocking blocking work} in the log of a task
 * that began under disk format 7 or older, where it held more than plain values. No other task is
 * told one.
 */
public final class WorkFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String type;

  public WorkFailed(String type, @Nullable String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.type = type;
  }

  /** The name of the exception's class, as {@link Class#getName} gives it. */
  public String type() {
    return type;
  }
}
