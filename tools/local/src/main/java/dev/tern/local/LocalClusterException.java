package dev.tern.local;

/** Something that the person running the cluster can mend. The message is written for them. */
public final class LocalClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LocalClusterException(String message) {
    super(message);
  }

  public LocalClusterException(String message, Throwable cause) {
    super(message, cause);
  }
}
