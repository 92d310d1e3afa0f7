package dev.tern.store.raft.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;

/** A stopped replica's folder, and the things that can happen to it. */
record Folder(Path path) {
  Path backUp() throws IOException {
    Path backup = path.resolveSibling(path.getFileName() + "-backup");
    copy(path, backup);
    return backup;
  }

  void restore(Path backup) throws IOException {
    wipe();
    copy(backup, path);
  }

  void wipe() throws IOException {
    DurableFolders.delete(path);
  }

  Path firstSegment() throws IOException {
    return DurableFolders.list(path.resolve("log")).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .findFirst()
        .orElseThrow();
  }

  /** Damages the log's copy of an entry. */
  void flipBitIn(byte[] entry) throws IOException {
    flipBitNear(entry, entry.length / 2);
  }

  /** Damages the frame around the log's copy of an entry, and leaves the entry itself whole. */
  void flipBitBefore(byte[] entry) throws IOException {
    flipBitNear(entry, -1);
  }

  private void flipBitNear(byte[] entry, int offset) throws IOException {
    for (Path file : DurableFolders.list(path.resolve("log"))) {
      int at = Files.readString(file, ISO_8859_1).indexOf(new String(entry, ISO_8859_1));
      if (at >= 0) {
        flipBit(file, at + offset);
        return;
      }
    }
    throw new AssertionError("the entry is not in the log");
  }

  /** Whether any file in or beneath a folder has the entry in it. */
  static boolean holds(Path folder, byte[] entry) {
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(new String(entry, ISO_8859_1))) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void cutLogShort(Random random) throws IOException {
    for (Path file : DurableFolders.list(path.resolve("log"))) {
      if (random.nextInt(4) == 0) {
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
      }
    }
  }

  Path snapshot() throws IOException {
    return DurableFolders.list(path.resolve("snapshots")).stream()
        .filter(file -> file.getFileName().toString().startsWith("snapshot_"))
        .findFirst()
        .orElseThrow();
  }

  static void flipBit(Path file, int offset) throws IOException {
    if (Files.size(file) <= offset) {
      throw new IOException(file + " has no byte " + offset);
    }
    try (RandomAccessFile inPlace = new RandomAccessFile(file.toFile(), "rw")) {
      inPlace.seek(offset);
      int sound = inPlace.readUnsignedByte();
      inPlace.seek(offset);
      inPlace.write(sound ^ 4);
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.copy(from, to);
    for (Path child : DurableFolders.list(from)) {
      copy(child, to.resolve(child.getFileName()));
    }
  }
}
