package dev.tern.store.raft.group.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the entries that follow a position in a copy of a log, however damaged. Two logs that share
 * an entry share all before it, so they may be appended to any log that ends at that position. The
 * entry at the position may itself be damaged, if the next is of the same term: one leader made
 * both.
 */
public final class LogSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(LogSalvage.class);
  private static final int CHUNK_BYTES = 4 << 20;

  private LogSalvage() {}

  /** The next few entries, encoded; empty if the folder's segments lack the position or them. */
  public static byte[] after(LogPosition end, Path folder) throws IOException {
    List<Path> paths = DurableFolders.list(folder).stream().filter(Segment::isSegment).toList();
    Output out = new Output();
    boolean joined = end.equals(LogPosition.NONE);
    long nextIndex = end.index() + 1;
    for (int i = 0; i < paths.size() && out.size() < CHUNK_BYTES; i++) {
      if (i + 1 < paths.size() && Segment.firstIndex(paths.get(i + 1)) <= end.index()) {
        continue;
      }
      for (LogFrame frame : readableFrames(paths.get(i))) {
        if (frame.position().index() <= end.index()) {
          joined = frame.position().equals(end);
        } else if ((joined || out.size() > 0 || frame.position().term() == end.term())
            && frame.position().index() == nextIndex
            && (out.size() == 0 || out.size() + frame.size() <= CHUNK_BYTES)) {
          ByteBuffer body = frame.body();
          out.writeRaw(frame.header(0).array())
              .writeRaw(body.array(), body.arrayOffset(), body.limit());
          nextIndex++;
        } else {
          return out.toBytes();
        }
      }
    }
    return out.toBytes();
  }

  /**
   * The term of an entry in a folder's segments, or if that one is damaged, of the next; or 0.
   * Either will do for {@link #after}.
   */
  public static long termAt(long index, Path folder) throws IOException {
    return DurableFolders.list(folder).stream()
        .filter(Segment::isSegment)
        .flatMap(path -> readableFrames(path).stream())
        .map(LogFrame::position)
        .filter(it -> it.index() == index || it.index() == index + 1)
        .mapToLong(LogPosition::term)
        .findFirst()
        .orElse(0);
  }

  /**
   * The newest entry that a sound batch in a folder's segments knew to be committed. What cannot be
   * read says nothing.
   */
  public static LogPosition committed(Path folder) {
    try {
      return DurableFolders.list(folder).stream()
          .filter(Segment::isSegment)
          .flatMap(path -> readableFrames(path).stream())
          .map(LogFrame::committed)
          .reduce(LogPosition.NONE, LogPosition::max);
    } catch (IOException e) {
      LOG.warn("Cannot read {}; check the disk: {}", folder, e.toString());
      return LogPosition.NONE;
    }
  }

  private static List<LogFrame> readableFrames(Path segment) {
    try {
      return Segment.soundFrames(segment);
    } catch (IOException e) {
      LOG.warn("Cannot read {}; check the disk: {}", segment, e.toString());
      return List.of();
    }
  }

  /** Decodes what {@link #after} found for a position. */
  public static List<LogEntry> entries(LogPosition end, byte[] found) {
    List<LogEntry> entries = new ArrayList<>();
    ByteBuffer bytes = ByteBuffer.wrap(found);
    long index = end.index() + 1;
    LogFrame frame;
    for (int at = 0;
        (frame = LogFrame.read(bytes, at, 0, index, index)) != null;
        at += frame.size()) {
      entries.add(frame.toEntry());
      index++;
    }
    return entries;
  }
}
