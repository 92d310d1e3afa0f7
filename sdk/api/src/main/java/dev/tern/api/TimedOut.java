package dev.tern.api;

/**
 * A call of a task did not succeed {@linkplain TaskContext#within within} the time that the task
 * gave it. It is logged, so every run of the task is told the same. An update or a trade was not
 * applied, and never will be. Blocking work may have had its effect, or may yet have it.
 */
public final class TimedOut extends Rejected {
  private static final long serialVersionUID = 1;

  public TimedOut(String reason) {
    super(reason);
  }
}
