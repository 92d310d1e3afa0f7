package dev.tern.api.spi;

/**
 * Ends a run of an actor's code that would otherwise stop its node. It comes out of the {@link
 * ActorType} method that was running, and leaves the actor's object in no known state.
 *
 * <p>Whether a run is stopped depends on the machine, so another host may finish the same run.
 */
public final class RunStopped extends Error {
  private static final long serialVersionUID = 1;

  /** What the code was doing. */
  public enum Kind {
    SPINNING("ran for too long"),
    BLOCKED("blocked its thread"),
    MEMORY("took too much memory");

    private final String phrase;

    Kind(String phrase) {
      this.phrase = phrase;
    }
  }

  private final Kind kind;

  /** The message is fit for a caller: it tells nothing of the code. */
  public RunStopped(Kind kind) {
    super("the actor's code " + kind.phrase + ", and was stopped");
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
