package dev.tern.store.raft.group.scrub;

import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file past the page cache, where its file system allows that. The cache would hide what
 * has happened on the disk, and a scrub would push out of it what callers need.
 */
public final class UncachedFile implements Closeable {
  /** A disk loses this much at a time. */
  public static final int BLOCK_BYTES = 4096;

  static final int CHUNK_BYTES = 64 * BLOCK_BYTES;

  private static final @Nullable OpenOption DIRECT = directOption();

  private final FileChannel cached;
  private final @Nullable FileChannel direct;
  private final long size;

  public UncachedFile(Path path) throws IOException {
    cached = FileChannel.open(path, READ);
    try {
      size = cached.size();
    } catch (IOException e) {
      cached.close();
      throw e;
    }
    direct = openDirect(path);
  }

  /** By name, since it is in no standard module and the compiler warns of any mention of it. */
  private static @Nullable OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException notInThisRuntime) {
      return null;
    }
  }

  private static @Nullable FileChannel openDirect(Path path) {
    try {
      return DIRECT == null ? null : FileChannel.open(path, READ, DIRECT);
    } catch (IOException | UnsupportedOperationException notOnThisFileSystem) {
      return null;
    }
  }

  /** All of a small file. */
  public static byte[] readAll(Path path) throws IOException {
    try (UncachedFile file = new UncachedFile(path)) {
      return file.read(0, Math.toIntExact(file.size()), ReadPacer.FULL_SPEED);
    }
  }

  public long size() {
    return size;
  }

  /**
   * Returns so many bytes. Zeros stand for blocks that the disk will not give, and for what lies
   * beyond the end, so that to a checksum these are damage like any other.
   *
   * @param from a multiple of {@link #BLOCK_BYTES}
   */
  public byte[] read(long from, int length, ReadPacer pacer) throws IOException {
    byte[] bytes = new byte[length];
    byte[] chunk = new byte[Math.min(CHUNK_BYTES, wholeBlocks(length))];
    for (int at = 0; at < length && from + at < size; at += CHUNK_BYTES) {
      int wanted = (int) Math.min(Math.min(CHUNK_BYTES, length - at), size - from - at);
      readChunk(from + at, chunk, wanted, pacer);
      System.arraycopy(chunk, 0, bytes, at, wanted);
    }
    return bytes;
  }

  /** As {@link #read}, into the start of an array of whole blocks that can be used again. */
  void readChunk(long from, byte[] chunk, int length, ReadPacer pacer) throws IOException {
    if (!readWhole(ByteBuffer.wrap(chunk), from, length)) {
      Arrays.fill(chunk, (byte) 0);
      readBlocks(cached, from, chunk, 0, length);
    }
    pacer.read(length);
  }

  /** Reads block by block, and leaves zeros for each that fails. Returns whether none did. */
  public static boolean readBlocks(FileChannel file, long from, byte[] into, int at, int length) {
    boolean whole = true;
    for (int done = 0; done < length; done += BLOCK_BYTES) {
      int blockBytes = Math.min(BLOCK_BYTES, length - done);
      ByteBuffer block = ByteBuffer.wrap(into, at + done, blockBytes).slice();
      try {
        int got = 0;
        while (got >= 0 && block.hasRemaining()) {
          got = file.read(block, from + done + block.position());
        }
      } catch (IOException unreadable) {
        Arrays.fill(into, at + done, at + done + blockBytes, (byte) 0);
        whole = false;
      }
    }
    return whole;
  }

  private boolean readWhole(ByteBuffer chunk, long from, int wanted) {
    try {
      return (direct == null ? cached : direct).read(chunk, from) >= wanted;
    } catch (IOException unreadable) {
      return false;
    }
  }

  private static int wholeBlocks(int bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  @Override
  public void close() throws IOException {
    try (cached) {
      if (direct != null) {
        direct.close();
      }
    }
  }
}
