package dev.tern.simulator.disk;

import java.nio.ByteBuffer;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file or a folder, under however many names. */
sealed interface Inode extends BasicFileAttributes {
  /** A copy in which all is fsynced. What has two names here has two there. */
  Inode copy(Map<Inode, Inode> copies);

  @Override
  default boolean isRegularFile() {
    return this instanceof File;
  }

  @Override
  default boolean isDirectory() {
    return this instanceof Folder;
  }

  @Override
  default boolean isSymbolicLink() {
    return false;
  }

  @Override
  default boolean isOther() {
    return false;
  }

  @Override
  default Object fileKey() {
    return this;
  }

  @Override
  default FileTime lastModifiedTime() {
    return creationTime();
  }

  @Override
  default FileTime lastAccessTime() {
    return creationTime();
  }

  @Override
  default FileTime creationTime() {
    return FileTime.fromMillis(0);
  }

  final class Folder implements Inode {
    final NavigableMap<String, Inode> names = new TreeMap<>();

    @Override
    public long size() {
      return 0;
    }

    @Override
    public Folder copy(Map<Inode, Inode> copies) {
      Folder copy = new Folder();
      names.forEach((name, inode) -> copy.names.put(name, inode.copy(copies)));
      return copy;
    }
  }

  final class File implements Inode {
    private static final int SECTOR_BYTES = 512;

    byte[] bytes = new byte[0];
    long createdMs;

    /** What the disk is sure to hold, or null if that is all of it. */
    private byte @Nullable [] synced;

    /** What is on the disk where an fsync failed, by sector. Reads show the cache instead. */
    private final Map<Integer, byte[]> unwritten = new TreeMap<>();

    /** Where a sector begins that the disk will not give back until it is written, or -1. */
    private int badSectorAt = -1;

    @Override
    public long size() {
      return bytes.length;
    }

    @Override
    public FileTime creationTime() {
      return FileTime.fromMillis(createdMs);
    }

    void spoilSector(int at) {
      badSectorAt = at - at % SECTOR_BYTES;
    }

    boolean touchesBadSector(long at, int length) {
      return badSectorAt >= 0 && at < badSectorAt + SECTOR_BYTES && at + length > badSectorAt;
    }

    void write(int at, ByteBuffer source) {
      badSectorAt = touchesBadSector(at, source.remaining()) ? -1 : badSectorAt;
      unwritten.keySet().removeIf(it -> at < it + SECTOR_BYTES && at + source.remaining() > it);
      resize(Math.max(bytes.length, at + source.remaining()));
      source.get(bytes, at, source.remaining());
    }

    void resize(int length) {
      if (synced == null || length != bytes.length) {
        synced = synced == null ? bytes : synced;
        bytes = Arrays.copyOf(bytes, length);
      }
    }

    void sync() {
      synced = null;
    }

    /** As Linux does, it takes what it could not write for clean, so no later fsync writes it. */
    void failToSync() {
      byte[] old = Arrays.copyOf(synced == null ? bytes : synced, bytes.length);
      for (int at = 0; at < old.length; at += SECTOR_BYTES) {
        int end = Math.min(at + SECTOR_BYTES, old.length);
        if (!Arrays.equals(old, at, end, bytes, at, end)) {
          unwritten.putIfAbsent(at, Arrays.copyOfRange(old, at, end));
        }
      }
      synced = null;
    }

    void flip(int bit) {
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      if (synced != null && bit / 8 < synced.length) {
        synced[bit / 8] ^= (byte) (1 << bit % 8);
      }
    }

    /** Keeps the old length or the new, and each sector old or new. Returns whether it had to. */
    boolean losePower(RandomGenerator random) {
      boolean unsynced = synced != null || !unwritten.isEmpty();
      tear(random);
      unwritten.forEach(
          (at, sector) -> {
            if (at < bytes.length) {
              System.arraycopy(sector, 0, bytes, at, Math.min(sector.length, bytes.length - at));
            }
          });
      unwritten.clear();
      return unsynced;
    }

    private void tear(RandomGenerator random) {
      if (synced == null) {
        return;
      }
      byte[] left = Arrays.copyOf(synced, random.nextBoolean() ? synced.length : bytes.length);
      int written = Math.min(left.length, bytes.length);
      for (int at = 0; at < written; at += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          System.arraycopy(bytes, at, left, at, Math.min(SECTOR_BYTES, written - at));
        }
      }
      bytes = left;
      synced = null;
    }

    @Override
    public Inode copy(Map<Inode, Inode> copies) {
      return copies.computeIfAbsent(
          this,
          _ -> {
            File copy = new File();
            copy.bytes = bytes.clone();
            copy.createdMs = createdMs;
            return copy;
          });
    }
  }
}
