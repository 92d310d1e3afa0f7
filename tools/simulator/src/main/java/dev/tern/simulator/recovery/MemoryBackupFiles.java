package dev.tern.simulator.recovery;

import dev.tern.recovery.BackupFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** A backup's files, which no seed should have to wait for a disk to write. */
public final class MemoryBackupFiles implements BackupFiles {
  private final Map<String, byte[]> files = new HashMap<>();

  @Override
  public boolean create() {
    return files.isEmpty();
  }

  @Override
  public boolean exists(String name) {
    return files.containsKey(name);
  }

  @Override
  public byte[] read(String name) throws IOException {
    byte[] bytes = files.get(name);
    if (bytes == null) {
      throw new FileNotFoundException(name);
    }
    return bytes;
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    if (files.putIfAbsent(name, bytes) != null) {
      throw new IOException(name + " exists");
    }
  }

  @Override
  public void replace(String name, byte[] bytes) {
    files.put(name, bytes);
  }

  @Override
  public boolean link(String name, BackupFiles other, String otherName) {
    return ((MemoryBackupFiles) other).files.get(otherName) instanceof byte[] bytes
        && files.putIfAbsent(name, bytes) == null;
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public void syncNames() {
    // Nothing here outlives the run.
  }
}
