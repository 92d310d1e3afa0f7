package dev.tern.store.raft.group.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.core.Check;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.scrub.ReadPacer;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive frames, named after its first index and its salt. One thread writes it
 * and any may read; no lock is held while the disk is touched.
 */
final class Segment implements Closeable {
  private static final Pattern NAME = Pattern.compile("[0-9]{19}-[0-9a-f]{8}\\.log");

  /** The JDK keeps a native buffer as large as each thread's largest read. */
  private static final int MAX_READ_BYTES = 1 << 20;

  final Path path;
  final long firstIndex;
  private final int salt;
  private volatile FileChannel file;
  private volatile boolean unreadable;

  /** Where each frame starts, and then where the last one ends. */
  private int[] offsets = new int[256];

  private long[] terms = new long[256];
  private int count;
  private long writeAt;

  private Segment(Path path, OpenOption... options) throws IOException {
    this.path = path;
    firstIndex = firstIndex(path);
    salt = Integer.parseUnsignedInt(path.getFileName().toString().substring(20, 28), 16);
    file = FileChannel.open(path, options);
  }

  static String name(long firstIndex, int salt) {
    return "%019d-%08x.log".formatted(firstIndex, salt);
  }

  static boolean isSegment(Path path) {
    return NAME.matcher(path.getFileName().toString()).matches();
  }

  static Segment open(Path path) throws IOException {
    return new Segment(path, CREATE, READ, WRITE);
  }

  static Segment openToRead(Path path) throws IOException {
    return new Segment(path, READ);
  }

  static long firstIndex(Path path) {
    return Long.parseLong(path.getFileName().toString().substring(0, 19));
  }

  /** Every frame in a file whose checksum holds, in order, with gaps where it is damaged. */
  static List<LogFrame> soundFrames(Path path) throws IOException {
    try (Segment segment = openToRead(path)) {
      return segment.soundFrames();
    }
  }

  private List<LogFrame> soundFrames() throws IOException {
    ByteBuffer bytes = read(0, (int) Math.min(file.size(), Integer.MAX_VALUE - 8));
    List<LogFrame> frames = new ArrayList<>();
    long minIndex = firstIndex;
    int at = 0;
    while (at < bytes.limit()) {
      LogFrame frame =
          LogFrame.read(bytes, at, salt, minIndex, firstIndex + at / LogFrame.HEADER_BYTES);
      if (frame != null) {
        frames.add(frame);
        minIndex = frame.position().index() + 1;
      }
      at += frame == null ? 1 : frame.size();
    }
    return frames;
  }

  /**
   * Takes in the frames up to the first gap.
   *
   * @return the last sound frame beyond the gap, if what is missing had been fsynced, so that this
   *     is damage and not a write torn by a crash; else {@code NONE}
   */
  LogPosition scan(Consumer<LogFrame> visitor) throws IOException {
    List<LogFrame> frames = soundFrames();
    boolean damaged = false;
    for (LogFrame frame : frames) {
      if (frame.position().index() == nextIndex()) {
        add(frame);
        visitor.accept(frame);
      } else {
        damaged |= frame.opensBatch();
      }
    }
    return damaged ? frames.getLast().position() : LogPosition.NONE;
  }

  /** Writes frames through the staging buffer, and fdatasyncs once. */
  void append(List<LogFrame> frames, ByteBuffer staging) throws IOException {
    writeAt = usedBytes();
    staging.clear();
    for (LogFrame frame : frames) {
      stage(frame.header(salt), staging);
      stage(frame.body().duplicate(), staging);
    }
    drain(staging);
    file.force(false);
    frames.forEach(this::add);
    Check.that(writeAt == usedBytes(), "what was synced is not what is taken to be in the log");
  }

  private void stage(ByteBuffer source, ByteBuffer staging) throws IOException {
    while (source.remaining() > staging.remaining()) {
      int part = staging.remaining();
      staging.put(source.slice(source.position(), part));
      source.position(source.position() + part);
      drain(staging);
    }
    staging.put(source);
  }

  private void drain(ByteBuffer staging) throws IOException {
    staging.flip();
    while (staging.hasRemaining()) {
      writeAt += file.write(staging, writeAt);
    }
    staging.clear();
  }

  /** The frame at an index, or null if it is damaged or no longer here. */
  @Nullable LogFrame frame(long index) throws IOException {
    int start;
    int end;
    synchronized (this) {
      if (index >= nextIndex()) {
        return null;
      }
      start = offsets[(int) (index - firstIndex)];
      end = offsets[(int) (index - firstIndex) + 1];
    }
    return LogFrame.read(read(start, end - start), 0, salt, index, index);
  }

  private ByteBuffer read(int start, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    int got = 0;
    while (got >= 0 && bytes.position() < length) {
      bytes.limit(bytes.position() + Math.min(length - bytes.position(), MAX_READ_BYTES));
      long from = (long) start + bytes.position();
      try {
        got = file.read(bytes, from);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        // What the disk will not give is damage, and the frames around it are still of use.
        if (!UncachedFile.readBlocks(
            file, from, bytes.array(), bytes.position(), bytes.remaining())) {
          unreadable = true;
        }
        bytes.position(bytes.limit());
      }
    }
    return bytes.flip();
  }

  /**
   * Moves the file away as it is, and puts in its place a copy of the frames that were taken in.
   */
  void moveLeavingSoundPart(Path remains) throws IOException {
    Path staged = path.resolveSibling("sound-part");
    DurableFolders.sync(Files.write(staged, readSoundPart().array()));
    Files.move(path, remains);
    DurableFolders.sync(remains.resolveSibling("."));
    Files.move(staged, path);
    file.close();
    file = FileChannel.open(path, READ, WRITE);
  }

  private ByteBuffer readSoundPart() throws IOException {
    ByteBuffer sound = read(0, usedBytes());
    if (firstDamaged(sound, nextIndex()) != nextIndex()) {
      throw new IOException(path + " reads differently each time; check the disk");
    }
    return sound;
  }

  /** Reads the frames from the disk, and returns the index of one that is damaged, or 0. */
  long scrub(ReadPacer pacer) throws IOException {
    long end;
    int length;
    synchronized (this) {
      end = nextIndex();
      length = usedBytes();
    }
    try (UncachedFile disk = new UncachedFile(path)) {
      long damaged = firstDamaged(ByteBuffer.wrap(disk.read(0, length, pacer)), end);
      // Frames that have been cut off meanwhile do not count.
      return damaged < Math.min(end, nextIndex()) ? damaged : 0;
    }
  }

  private long firstDamaged(ByteBuffer bytes, long end) {
    long index = firstIndex;
    for (int at = 0;
        index < end && LogFrame.read(bytes, at, salt, index, index) instanceof LogFrame frame;
        index++) {
      at += frame.size();
    }
    return index;
  }

  /**
   * Writes again the frames that are not known to be on the disk. After a failed fsync the kernel
   * shows them from its cache, but takes them for clean, so no later fsync would write them.
   */
  void rewriteAfter(LogPosition synced) throws IOException {
    int start;
    synchronized (this) {
      boolean here = synced.index() >= firstIndex && synced.index() < nextIndex();
      boolean known = here && position(synced.index()).equals(synced);
      start = known ? offsets[(int) (synced.index() + 1 - firstIndex)] : 0;
    }
    ByteBuffer sound = readSoundPart();
    ByteBuffer staging = ByteBuffer.allocate(SegmentLog.WRITE_BYTES);
    writeAt = start;
    stage(sound.position(start), staging);
    drain(staging);
  }

  /** Durably ends the file just before an index, so that nothing beyond can ever reappear. */
  void cutAt(long index) throws IOException {
    synchronized (this) {
      count = (int) (index - firstIndex);
    }
    file.truncate(usedBytes());
    file.force(true);
  }

  private synchronized void add(LogFrame frame) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
      terms = Arrays.copyOf(terms, terms.length * 2);
    }
    Check.that(frame.position().index() == nextIndex(), "a segment's entries are not consecutive");
    terms[count] = frame.position().term();
    offsets[count + 1] = Math.addExact(offsets[count], frame.size());
    count++;
  }

  synchronized LogPosition position(long index) {
    return new LogPosition(terms[(int) (index - firstIndex)], index);
  }

  synchronized LogPosition last() {
    return count == 0 ? LogPosition.NONE : position(nextIndex() - 1);
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  /** Whether anything but zeros follows the frames that were taken in. */
  boolean hasRemains() throws IOException {
    int used = usedBytes();
    byte[] rest = read(used, Math.clamp(file.size() - used, 0, Integer.MAX_VALUE - 8)).array();
    return !Arrays.equals(rest, new byte[rest.length]);
  }

  /** Whether the disk has refused to give some block of the file. */
  boolean isUnreadable() {
    return unreadable;
  }

  synchronized int usedBytes() {
    return offsets[count];
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
