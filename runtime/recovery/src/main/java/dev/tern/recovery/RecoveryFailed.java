package dev.tern.recovery;

/** Why a backup or a restore cannot go on, and what to do about it. */
public final class RecoveryFailed extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RecoveryFailed(String reason) {
    super(reason);
  }

  public RecoveryFailed(String reason, Throwable cause) {
    super(reason, cause);
  }
}
