package dev.tern.recovery;

/** A failure that may pass by itself, such as a failover. The step that met it starts again. */
final class TransientFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  TransientFailure(String reason) {
    super(reason, null, false, false);
  }
}
