package dev.tern.store.raft.group.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A note of how far a log has been fsynced. Without it, damage to the last batch, or a file cut
 * short, cannot be told from a write that a crash has torn. It is written after the fact and not
 * synced, so it may lag or be missing. It names only entries that were once fsynced here.
 */
final class SyncedIndexFile {
  private static final String FILE = "synced";
  private static final int POSITION_BYTES = 2 * Long.BYTES;

  private SyncedIndexFile() {}

  static LogPosition read(Path folder) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(contents(folder));
    return isSound(bytes) ? new LogPosition(bytes.getLong(), bytes.getLong()) : LogPosition.NONE;
  }

  /** Whether a mark was written and no longer reads. A power cut may leave one blank, no worse. */
  static boolean isDamaged(Path folder) throws IOException {
    byte[] bytes = contents(folder);
    return !Arrays.equals(bytes, new byte[bytes.length]) && !isSound(ByteBuffer.wrap(bytes));
  }

  /** A file that will not open reads as damaged, unless no other would open just now either. */
  private static byte[] contents(Path folder) throws IOException {
    try {
      return UncachedFile.readAll(folder.resolve(FILE));
    } catch (NoSuchFileException _) {
      return new byte[0];
    } catch (IOException e) {
      if (String.valueOf(e.getMessage()).contains("Too many open files")) {
        throw e;
      }
      // The system may say that in another language.
      FileChannel.open(folder).close();
      return new byte[] {1};
    }
  }

  private static boolean isSound(ByteBuffer bytes) {
    return bytes.limit() == POSITION_BYTES + Integer.BYTES
        && bytes.getInt(POSITION_BYTES) == checksum(bytes);
  }

  static void write(Path folder, LogPosition synced) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(POSITION_BYTES + Integer.BYTES);
    bytes.putLong(synced.term()).putLong(synced.index()).putInt(checksum(bytes)).flip();
    try (FileChannel file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE)) {
      file.write(bytes);
    }
  }

  /** Before entries are removed on purpose, which would otherwise be taken for damage. */
  static void erase(Path folder) throws IOException {
    Files.deleteIfExists(folder.resolve(FILE));
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(0, POSITION_BYTES));
    return (int) crc.getValue();
  }
}
