package dev.tern.api;

import dev.tern.api.spi.WorkOrigin;

/** Thrown by an update to decline it. The state stays as it was, and the caller gets the reason. */
public class Rejected extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Rejected(String reason) {
    // Only blocking work needs a stack trace, to tell a new rejection from a constant.
    super(reason, null, false, WorkOrigin.inWork());
  }
}
