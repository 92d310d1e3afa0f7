package dev.tern.bench.workload;

/**
 * A workload that cannot be run as it is written, or as it was asked for. The message says how to
 * mend it.
 */
public final class BadWorkload extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public BadWorkload(String problem) {
    super(problem);
  }
}
