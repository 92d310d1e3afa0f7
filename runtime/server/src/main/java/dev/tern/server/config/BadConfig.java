package dev.tern.server.config;

/** A reason why a node cannot start as configured. The message is complete without a trace. */
public final class BadConfig extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadConfig(String problem) {
    super(problem);
  }

  public BadConfig(String problem, Throwable cause) {
    super(problem, cause);
  }
}
