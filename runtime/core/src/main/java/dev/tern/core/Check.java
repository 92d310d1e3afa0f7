package dev.tern.core;

/**
 * Checks an invariant, in production too.
 *
 * <p>A failed check means that Tern itself is wrong, so nothing that rests on the broken state may
 * leave the process. A shard gives up its epoch and reloads from the store, a replica stops, and
 * the simulator fails the seed. Never check a caller's input this way, or bytes from a peer or a
 * disk: those can be wrong while Tern is right.
 */
public final class Check {
  /** An invariant does not hold. */
  public static final class Failed extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private Failed(String broken) {
      super(broken);
    }
  }

  private Check() {}

  /**
   * Throws {@link Failed} unless the condition holds.
   *
   * @param broken what is wrong if it does not; a constant, so that passing allocates nothing
   */
  public static void that(boolean condition, String broken) {
    if (!condition) {
      throw new Failed(broken);
    }
  }

  /** For an invariant whose breach shows as an exception. */
  public static Failed failed(String broken, Throwable cause) {
    Failed failed = new Failed(broken);
    failed.initCause(cause);
    return failed;
  }
}
