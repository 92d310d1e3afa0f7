package dev.tern.store.raft.group;

import java.io.IOException;

/** Stored bytes are not what was written. The replica that holds them must be copied afresh. */
public final class CorruptData extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptData(String problem) {
    super(problem);
  }

  public CorruptData(String problem, Throwable cause) {
    super(problem, cause);
  }
}
