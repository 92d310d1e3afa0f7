package dev.tern.server;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.core.witness.MarkDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region's marks in the data folder: a checksum, the id of their store, and the marks. They
 * only ever cast doubt, so a node serves on if it cannot read or write them.
 */
final class MarkFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFile.class);
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int CLOSE_WITHIN_S = 2;

  private final Path path;
  private final byte[] found;

  /** Only the latest marks wait for a slow disk. */
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("tern-marks").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private boolean failing;

  MarkFile(Path path) {
    this.path = path;
    this.found = read(path);
  }

  /** Marks of any other store are not shown, and are overwritten. */
  MarkDisk of(long store) {
    return new MarkDisk() {
      @Override
      public byte[] found() {
        return found.length > 0 && ByteBuffer.wrap(found).getLong(Integer.BYTES) == store
            ? Arrays.copyOfRange(found, HEADER_BYTES, found.length)
            : new byte[0];
      }

      @Override
      public void save(byte[] marks) {
        writer.execute(() -> write(store, marks));
      }
    };
  }

  private static byte[] read(Path path) {
    try {
      byte[] bytes = Files.readAllBytes(path);
      if (bytes.length >= HEADER_BYTES && ByteBuffer.wrap(bytes).getInt() == checksum(bytes)) {
        return bytes;
      }
      throw new IOException("it is damaged");
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException e) {
      LOG.warn("Cannot read {} ({}), so this node cannot tell if the store is old", path, e.toString());
      return new byte[0];
    }
  }

  private void write(long store, byte[] marks) {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + marks.length);
    bytes.putInt(0).putLong(store).put(marks).putInt(0, checksum(bytes.array())).flip();
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    try {
      try (FileChannel file = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
        while (bytes.hasRemaining()) {
          file.write(bytes);
        }
        file.force(false);
      }
      Files.move(draft, path, ATOMIC_MOVE);
      try (FileChannel entries = FileChannel.open(path.getParent())) {
        entries.force(true);
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot write {} ({}); after a restart, an old store may go unnoticed", path, e.toString());
      }
      failing = true;
    }
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      var _ = writer.awaitTermination(CLOSE_WITHIN_S, SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
