package dev.tern.recovery;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** A backup's files in one folder of a disk. */
record DiskBackupFiles(Path folder) implements BackupFiles {
  @Override
  public boolean create() throws IOException {
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      return files.findAny().isEmpty();
    }
  }

  @Override
  public boolean exists(String name) {
    return Files.exists(folder.resolve(name));
  }

  @Override
  public byte[] read(String name) throws IOException {
    return Files.readAllBytes(folder.resolve(name));
  }

  @Override
  public void write(String name, byte[] bytes) throws IOException {
    Files.write(
        folder.resolve(name), bytes, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  @Override
  public void replace(String name, byte[] bytes) throws IOException {
    Files.deleteIfExists(folder.resolve(name + ".new"));
    write(name + ".new", bytes);
    Files.move(folder.resolve(name + ".new"), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public boolean link(String name, BackupFiles other, String otherName) {
    try {
      Files.createLink(folder.resolve(name), ((DiskBackupFiles) other).folder.resolve(otherName));
      return true;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  @Override
  public void delete(String name) throws IOException {
    Files.delete(folder.resolve(name));
  }

  @Override
  public void syncNames() throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }
}
