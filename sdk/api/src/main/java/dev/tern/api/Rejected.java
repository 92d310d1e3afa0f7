package dev.tern.api;

/** Thrown by an update to decline it. The state stays as it was, and the caller gets the reason. */
public class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Rejected(String reason) {
    super(reason, null, false, false);
  }
}
