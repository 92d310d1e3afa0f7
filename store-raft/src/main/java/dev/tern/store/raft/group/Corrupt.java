package dev.tern.store.raft.group;

import java.io.IOException;

/** Stored bytes are not what was written. The replica that holds them must be copied afresh. */
public final class Corrupt extends IOException {
  private static final long serialVersionUID = 1;

  public Corrupt(String problem) {
    super(problem);
  }

  public Corrupt(String problem, Throwable cause) {
    super(problem, cause);
  }
}
