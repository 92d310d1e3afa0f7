package dev.tern.recovery;

import java.io.IOException;

/** The files of one backup, by name. A simulator keeps them in memory. */
public interface BackupFiles {
  /** Makes the place for them if there is none, and returns whether it is empty. */
  boolean create() throws IOException;

  boolean exists(String name);

  byte[] read(String name) throws IOException;

  /** Adds a file, whose bytes are durable when this returns. */
  void write(String name, byte[] bytes) throws IOException;

  /** The same in place of any other, so that one of the two is whole whatever happens. */
  void replace(String name, byte[] bytes) throws IOException;

  /** Adds another backup's file without copying it, or returns false if that cannot be done. */
  boolean link(String name, BackupFiles other, String otherName);

  void delete(String name) throws IOException;

  /** Makes the names of all the files durable. */
  void syncNames() throws IOException;
}
