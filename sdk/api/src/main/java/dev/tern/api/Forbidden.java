package dev.tern.api;

/** Thrown by an {@link Interceptor} to stop a call. The caller gets {@link Invalid}, or a 403. */
public final class Forbidden extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Forbidden(String reason) {
    super(reason, null, false, false);
  }
}
