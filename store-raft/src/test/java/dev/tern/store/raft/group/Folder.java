package dev.tern.store.raft.group;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;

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
    Folders.delete(path);
  }

  Path firstSegment() throws IOException {
    return Folders.list(path.resolve("log")).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .findFirst()
        .orElseThrow();
  }

  /** Damages the log's copy of an entry. */
  void flipBitIn(byte[] entry) throws IOException {
    for (Path file : Folders.list(path.resolve("log"))) {
      int at = Files.readString(file, ISO_8859_1).indexOf(new String(entry, ISO_8859_1));
      if (at >= 0) {
        flipBit(file, at + entry.length / 2);
        return;
      }
    }
    throw new AssertionError("the entry is not in the log");
  }

  void cutLogShort(Random random) throws IOException {
    for (Path file : Folders.list(path.resolve("log"))) {
      if (random.nextInt(4) == 0) {
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
      }
    }
  }

  Path snapshot() throws IOException {
    return Folders.list(path.resolve("snapshots")).stream()
        .filter(file -> file.getFileName().toString().startsWith("snapshot_"))
        .findFirst()
        .orElseThrow();
  }

  static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 4;
    Files.write(file, bytes);
  }

  private static void copy(Path from, Path to) throws IOException {
    Files.copy(from, to);
    for (Path child : Folders.list(from)) {
      copy(child, to.resolve(child.getFileName()));
    }
  }
}
