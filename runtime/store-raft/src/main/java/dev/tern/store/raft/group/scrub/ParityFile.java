package dev.tern.store.raft.group.scrub;

import static dev.tern.store.raft.group.scrub.UncachedFile.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parity for a file that never changes, with which lost blocks are rebuilt from the rest of it.
 *
 * <p>The file is cut into spans of 1,024 blocks, and the blocks of a span are dealt in turn into
 * stripes of up to 64. One block of each stripe can be rebuilt, so a whole span bears a burst of 64
 * KiB. The parity adds 1.7%. For each span it holds the checksum of each block, and then the XOR of
 * each stripe. The file's length comes first.
 *
 * <p>Parity is never fsynced, and has no checksum of its own. What is wrong with it can only make a
 * repair fail, and {@link #check} writes it anew.
 */
public record ParityFile(Path path) {
  /** What {@link #check} found. */
  public enum Finding {
    SOUND,
    REPAIRED,
    BEYOND_REPAIR
  }

  private record Comparison(int checksum, boolean parityMatches) {}

  private static final Logger LOG = LoggerFactory.getLogger(ParityFile.class);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final int STRIPE_BLOCKS = 64;
  private static final int SPAN_BYTES = 1024 * BLOCK_BYTES;
  private static final int SPAN_RECORD_BYTES = recordBytes(SPAN_BYTES);

  /** Writes the parity of a file that is known to be sound, and returns the file's CRC32C. */
  public int write(Path file, ReadPacer pacer) throws IOException {
    CRC32C whole = new CRC32C();
    long size = Files.size(file);
    byte[] block = new byte[BLOCK_BYTES];
    byte[] chunk = new byte[(int) Math.min(size, STRIPE_BLOCKS * BLOCK_BYTES)];
    try (InputStream in = Files.newInputStream(file);
        FileChannel out = FileChannel.open(path, CREATE, WRITE)) {
      writeAt(out, 0, ByteBuffer.allocate(Long.BYTES).putLong(0, size));
      for (long from = 0; from < size; from += SPAN_BYTES) {
        int length = spanBytes(size, from);
        ByteBuffer record = ByteBuffer.allocate(recordBytes(length));
        for (int at = 0; at < length; at += chunk.length) {
          int got = in.readNBytes(chunk, 0, Math.min(chunk.length, length - at));
          whole.update(chunk, 0, got);
          addBlocks(record, length, at, chunk, got, block);
          pacer.read(got);
        }
        writeAt(out, recordAt(from), record);
      }
    }
    return (int) whole.getValue();
  }

  /** Reads all of a file from the disk. Mends it, or its parity, if either is not as it was. */
  public Finding check(Path file, int checksum, ReadPacer pacer) throws IOException {
    Comparison found = compare(file, pacer);
    if (found.checksum() == checksum) {
      if (!found.parityMatches()) {
        rewrite(file, pacer);
      }
      return Finding.SOUND;
    }
    boolean mended =
        Files.exists(path) && mend(file, pacer) && compare(file, pacer).checksum() == checksum;
    return mended ? Finding.REPAIRED : Finding.BEYOND_REPAIR;
  }

  /**
   * It goes through one small array. A span would be large enough to set off a collection, and a
   * scrub reads for minutes beside the calls.
   */
  private Comparison compare(Path file, ReadPacer pacer) throws IOException {
    CRC32C whole = new CRC32C();
    byte[] block = new byte[BLOCK_BYTES];
    byte[] chunk = new byte[UncachedFile.CHUNK_BYTES];
    try (UncachedFile data = new UncachedFile(file)) {
      boolean matches = storedSize() == data.size();
      for (long from = 0; from < data.size(); from += SPAN_BYTES) {
        int length = spanBytes(data.size(), from);
        ByteBuffer record = ByteBuffer.allocate(recordBytes(length));
        for (int at = 0; at < length; at += chunk.length) {
          int wanted = Math.min(chunk.length, length - at);
          data.readChunk(from + at, chunk, wanted, pacer);
          whole.update(chunk, 0, wanted);
          addBlocks(record, length, at, chunk, wanted, block);
        }
        matches = matches && Arrays.equals(record.array(), stored(recordAt(from), record.limit()));
      }
      return new Comparison((int) whole.getValue(), matches);
    }
  }

  /** The file is sound, and a disk with no room for its parity does not make it less so. */
  private void rewrite(Path file, ReadPacer pacer) {
    try {
      write(file, pacer);
    } catch (IOException e) {
      LOG.warn("{} has no parity until the next scrub: {}", file, e.toString());
    }
  }

  private boolean mend(Path file, ReadPacer pacer) throws IOException {
    long size = storedSize();
    boolean mended = size >= 0 && recordAt(size) <= Files.size(path);
    try (UncachedFile data = new UncachedFile(file);
        FileChannel out = FileChannel.open(file, WRITE)) {
      for (long from = 0; mended && from < size; from += SPAN_BYTES) {
        int length = spanBytes(size, from);
        byte[] span = data.read(from, length, pacer);
        ByteBuffer record = ByteBuffer.wrap(stored(recordAt(from), recordBytes(length)));
        for (int stripe = 0; mended && stripe < stripes(length); stripe++) {
          mended = mendStripe(span, record, stripe, out, from);
        }
      }
      out.force(true);
    }
    return mended;
  }

  private static boolean mendStripe(
      byte[] span, ByteBuffer record, int stripe, FileChannel out, long spanAt) throws IOException {
    int blocks = blocks(span.length);
    int[] members =
        IntStream.iterate(stripe, it -> it < blocks, it -> it + stripes(span.length)).toArray();
    int[] damaged =
        Arrays.stream(members)
            .filter(it -> checksum(block(span, it)) != record.getInt(it * Integer.BYTES))
            .toArray();
    if (damaged.length != 1) {
      return damaged.length == 0;
    }
    int lost = damaged[0];
    int parityAt = parityAt(span.length, stripe);
    byte[] rebuilt = new byte[BLOCK_BYTES];
    record.get(parityAt, rebuilt);
    for (int member : members) {
      if (member != lost) {
        xor(block(span, member), rebuilt, 0);
      }
    }
    if (checksum(rebuilt) != record.getInt(lost * Integer.BYTES)) {
      return false;
    }
    int at = lost * BLOCK_BYTES;
    writeAt(out, spanAt + at, ByteBuffer.wrap(rebuilt, 0, Math.min(BLOCK_BYTES, span.length - at)));
    return true;
  }

  /** Adds to a span's record the bytes that lie at an offset in it, the last padded with zeros. */
  private static void addBlocks(
      ByteBuffer record, int spanBytes, int offset, byte[] bytes, int length, byte[] block) {
    for (int at = 0; at < length; at += BLOCK_BYTES) {
      int used = Math.min(BLOCK_BYTES, length - at);
      System.arraycopy(bytes, at, block, 0, used);
      Arrays.fill(block, used, BLOCK_BYTES, (byte) 0);
      int number = (offset + at) / BLOCK_BYTES;
      record.putInt(number * Integer.BYTES, checksum(block));
      xor(
          block,
          record.array(),
          record.arrayOffset() + parityAt(spanBytes, number % stripes(spanBytes)));
    }
  }

  private static void xor(byte[] block, byte[] into, int at) {
    for (int i = 0; i < BLOCK_BYTES; i += Long.BYTES) {
      LONGS.set(into, at + i, (long) LONGS.get(into, at + i) ^ (long) LONGS.get(block, i));
    }
  }

  private static byte[] block(byte[] span, int number) {
    return Arrays.copyOfRange(span, number * BLOCK_BYTES, (number + 1) * BLOCK_BYTES);
  }

  private static int checksum(byte[] block) {
    CRC32C crc = new CRC32C();
    crc.update(block);
    return (int) crc.getValue();
  }

  private long storedSize() throws IOException {
    return Files.exists(path) ? ByteBuffer.wrap(stored(0, Long.BYTES)).getLong() : -1;
  }

  private byte[] stored(long at, int length) throws IOException {
    int skipped = (int) (at % BLOCK_BYTES);
    try (UncachedFile parity = new UncachedFile(path)) {
      byte[] bytes = parity.read(at - skipped, skipped + length, ReadPacer.FULL_SPEED);
      return Arrays.copyOfRange(bytes, skipped, bytes.length);
    }
  }

  private static void writeAt(FileChannel file, long at, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes, at + bytes.position());
    }
  }

  private static int spanBytes(long size, long from) {
    return (int) Math.min(SPAN_BYTES, size - from);
  }

  private static int blocks(int spanBytes) {
    return Math.ceilDiv(spanBytes, BLOCK_BYTES);
  }

  private static int stripes(int spanBytes) {
    return Math.ceilDiv(blocks(spanBytes), STRIPE_BLOCKS);
  }

  private static int parityAt(int spanBytes, int stripe) {
    return blocks(spanBytes) * Integer.BYTES + stripe * BLOCK_BYTES;
  }

  private static int recordBytes(int spanBytes) {
    return parityAt(spanBytes, stripes(spanBytes));
  }

  private static long recordAt(long from) {
    return Long.BYTES + from / SPAN_BYTES * SPAN_RECORD_BYTES;
  }
}
