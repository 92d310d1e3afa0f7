package dev.tern.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tern.core.witness.CommitMarkStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region's marks in the data folder. The file has two slots, written in turn, so that a
 * power cut spoils only the save that was under way.
 */
final class CommitMarkFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CommitMarkFile.class);

  /** Room for the longest mark of every shard. */
  private static final int SLOT_BYTES = 32 << 10;

  private static final long RETRY_NANOS = 200_000_000;
  private static final int CLOSE_WITHIN_S = 2;

  /** On disk, a checksum of the rest of the slot comes first. */
  private record Slot(long number, long store, byte[] marks) {
    static final Slot BLANK = new Slot(-1, 0, new byte[0]);

    static Slot read(ByteBuffer bytes) {
      if (bytes.getInt() != checksum(bytes)) {
        return BLANK;
      }
      Slot slot = new Slot(bytes.getLong(), bytes.getLong(), new byte[bytes.getInt()]);
      bytes.get(slot.marks);
      return slot;
    }

    ByteBuffer toBytes() {
      ByteBuffer bytes = ByteBuffer.allocate(SLOT_BYTES);
      bytes.putInt(0).putLong(number).putLong(store).putInt(marks.length).put(marks).clear();
      return bytes.putInt(0, checksum(bytes));
    }

    private static int checksum(ByteBuffer slot) {
      CRC32C crc = new CRC32C();
      crc.update(slot.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
      return (int) crc.getValue();
    }
  }

  private final Path path;
  private final Slot found;
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("tern-marks").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private long lastNumber;
  private boolean listed;

  CommitMarkFile(Path path) {
    this.path = path;
    this.found = read(path);
    this.lastNumber = found.number();
  }

  /** Marks of any other store are not shown, and are overwritten. */
  CommitMarkStorage of(long store, Executor loop) {
    return new CommitMarkStorage() {
      @Override
      public byte[] found() {
        return found.store() == store ? found.marks() : new byte[0];
      }

      @Override
      public void save(byte[] marks, Runnable saved) {
        writer.execute(
            () -> {
              if (persist(new Slot(++lastNumber, store, marks))) {
                loop.execute(saved);
              }
            });
      }
    };
  }

  /** A node that has lost its marks is like a new one, and serves on. */
  private static Slot read(Path path) {
    Slot latest = Slot.BLANK;
    try {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(path));
      for (int at = 0; at + SLOT_BYTES <= file.limit(); at += SLOT_BYTES) {
        Slot slot = Slot.read(file.slice(at, SLOT_BYTES));
        latest = slot.number() > latest.number() ? slot : latest;
      }
      if (latest.number() < 0) {
        throw new IOException("it is damaged");
      }
    } catch (NoSuchFileException _) {
      return latest;
    } catch (IOException e) {
      LOG.warn("Cannot read {} ({}), so this node cannot tell an old store", path, e.toString());
    }
    return latest;
  }

  /** Tries until it succeeds, or the node stops. */
  private boolean persist(Slot slot) {
    for (boolean first = true; ; first = false) {
      try {
        write(slot);
        return true;
      } catch (IOException e) {
        if (first) {
          LOG.warn(
              "Cannot write {} ({}), for which commits may wait; mend the disk",
              path,
              e.toString());
        }
      }
      if (writer.isShutdown()) {
        return false;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private void write(Slot slot) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      for (ByteBuffer bytes = slot.toBytes(); bytes.hasRemaining(); ) {
        file.write(bytes, slot.number() % 2 * SLOT_BYTES + bytes.position());
      }
      file.force(false);
    }
    if (!listed) {
      try (FileChannel entries = FileChannel.open(path.getParent())) {
        entries.force(true);
      }
      listed = true;
    }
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
