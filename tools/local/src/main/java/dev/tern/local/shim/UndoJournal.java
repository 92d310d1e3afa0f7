package dev.tern.local.shim;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads the structures of {@code journal.c}, and undoes what they record. */
final class UndoJournal {
  private static final long SLOTS_USED_AT = 0;
  private static final long LOG_USED_AT = 8;
  private static final long SLOTS_AT = 16;
  private static final long SLOT_BYTES = 48;
  private static final long LOG_AT = SLOTS_AT + (1 << 14) * SLOT_BYTES;
  private static final long RECORD_BYTES = 32;

  private record Slot(long inode, long syncedLength, long syncedSequence) {}

  private record Overwrite(long slot, long sequence, long offset, MemorySegment oldBytes) {}

  private UndoJournal() {}

  static void apply(Path journalFile, Path data) throws IOException {
    try (Arena arena = Arena.ofConfined();
        FileChannel channel = FileChannel.open(journalFile)) {
      if (channel.size() == 0) {
        return; // The node stopped before the shim was loaded.
      }
      MemorySegment journal = channel.map(MapMode.READ_ONLY, 0, channel.size(), arena);
      // Files are known by inode, so that renaming one changes nothing.
      Map<Long, Path> files = filesByInode(data);
      List<Overwrite> newestFirst = overwrites(journal).reversed();
      for (long i = 0; i < journal.get(JAVA_LONG, SLOTS_USED_AT); i++) {
        long index = i;
        Slot slot = slot(journal, index);
        Path file = files.get(slot.inode());
        if (file != null) {
          restore(
              file,
              slot.syncedLength(),
              newestFirst.stream()
                  .filter(
                      write -> write.slot() == index && write.sequence() > slot.syncedSequence())
                  .toList());
        }
      }
    }
  }

  private static void restore(Path file, long syncedLength, List<Overwrite> newestFirst)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      for (Overwrite write : newestFirst) {
        ByteBuffer bytes = write.oldBytes().asByteBuffer();
        while (bytes.hasRemaining()) {
          channel.write(bytes, write.offset() + bytes.position());
        }
      }
      channel.truncate(syncedLength);
    }
  }

  private static Slot slot(MemorySegment journal, long index) {
    MemorySegment words = journal.asSlice(SLOTS_AT + index * SLOT_BYTES);
    return new Slot(word(words, 0), word(words, 1), word(words, 2));
  }

  private static List<Overwrite> overwrites(MemorySegment journal) {
    var writes = new ArrayList<Overwrite>();
    MemorySegment rest = journal.asSlice(LOG_AT, journal.get(JAVA_LONG, LOG_USED_AT));
    while (rest.byteSize() > 0) {
      long length = word(rest, 3);
      writes.add(
          new Overwrite(
              word(rest, 0), word(rest, 1), word(rest, 2), rest.asSlice(RECORD_BYTES, length)));
      rest = rest.asSlice(RECORD_BYTES + Math.ceilDiv(length, Long.BYTES) * Long.BYTES);
    }
    return writes;
  }

  private static long word(MemorySegment words, int index) {
    return words.getAtIndex(JAVA_LONG, index);
  }

  private static Map<Long, Path> filesByInode(Path data) throws IOException {
    var files = new HashMap<Long, Path>();
    try (Stream<Path> paths = Files.walk(data)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        files.put((Long) Files.getAttribute(file, "unix:ino"), file);
      }
    }
    return files;
  }
}
