package dev.tern.store.raft.group.scrub;

import java.io.IOException;

/** Told of each piece that is read. It may rest, or throw to end the reading. */
public interface ReadPacer {
  ReadPacer FULL_SPEED = bytes -> {};

  void read(long bytes) throws IOException;
}
