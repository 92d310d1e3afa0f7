package dev.tern.api.spi;

/**
 * Ends a run of an actor's code that would otherwise stop its node. It comes out of the {@link
 * ActorType} method that was running, and leaves the actor's object in no known state.
 *
 * <p>Whether a run is stopped depends on the machine, so another host may finish the same run.
 */
public final class RunStopped extends Error {
  private static final long serialVersionUID = 1;
  private static final String BEFORE = "the actor's code ";
  private static final String AFTER = ", and was stopped";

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
  private final boolean cutShort;

  /** The message is fit for a caller: it tells nothing of the code. */
  public RunStopped(Kind kind) {
    this(kind, false);
  }

  public RunStopped(Kind kind, boolean cutShort) {
    super(BEFORE + kind.phrase + AFTER);
    this.kind = kind;
    this.cutShort = cutShort;
  }

  /** Whether it had less than its full time, because other runs had just been stopped. */
  public boolean cutShort() {
    return cutShort;
  }

  /** Whether a call that was rejected for this reason was stopped. */
  public static boolean isReason(String reason) {
    return reason.startsWith(BEFORE) && reason.endsWith(AFTER);
  }

  public Kind kind() {
    return kind;
  }
}
