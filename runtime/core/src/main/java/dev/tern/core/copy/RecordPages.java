package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Small records by id, too many for a header, in pages that are the same bytes in memory as in the
 * store. A change is appended to its page, so a save costs what has changed and a lookup needs no
 * read. A page is written anew once it is half stale, or holds records that have expired.
 *
 * <p>An entry is an id, its expiry and its record. The last of an id counts, and an empty record
 * says that it was removed.
 */
final class RecordPages {
  /** One for each bit of {@link #stored}. */
  static final int PAGES = Long.SIZE;

  /** With its stale entries a page has twice this, and must fit a read. */
  private static final int MOST_LIVE_BYTES = 3 << 20;

  private static final int STALE_BYTES_ALLOWED = 1 << 10;
  private static final int REWRITTEN_BYTES_A_SAVE = 1 << 20;
  private static final int INDEX_BYTES_AN_ID = 24;
  private static final int MOST_ENTRY_HEAD_BYTES = 23;
  private static final long EXPIRES_EVERY_S = 120;

  /** Takes the first {@code length} bytes of a value. */
  interface Writer {
    void write(Commit.Operation operation, int page, byte[] value, int length);
  }

  private static final class Page {
    Output bytes = new Output();
    final Long2IntOpenHashMap entryAt = new Long2IntOpenHashMap(2);
    int liveBytes;
    int savedBytes;
    long earliestExpiryS = Long.MAX_VALUE;

    /** Grows by an eighth. Pages fill in step, so to double would double their memory at once. */
    void reserve(int moreBytes) {
      int neededBytes = bytes.size() + moreBytes;
      if (neededBytes > bytes.array().length) {
        bytes = new Output(neededBytes + neededBytes / 8).writeRaw(bytes.array(), 0, bytes.size());
      }
    }

    /** Indexes the entries from an offset on. */
    void index(int from) {
      for (Input in = from(from); in.remaining() > 0; ) {
        int at = in.position();
        long id = in.readLong();
        earliestExpiryS = Math.min(earliestExpiryS, in.readVarLong());
        boolean removed = in.readSlice().remaining() == 0;
        boolean replaces = entryAt.containsKey(id);
        int before = removed ? entryAt.remove(id) : entryAt.put(id, at);
        liveBytes += (removed ? 0 : in.position() - at) - (replaces ? lengthAt(before) : 0);
      }
    }

    Input from(int at) {
      return new Input(bytes.array(), at, bytes.size() - at);
    }

    Input recordAt(int at) {
      Input in = from(at + Long.BYTES);
      in.readVarLong();
      return in.readSlice();
    }

    int lengthAt(int at) {
      Input record = recordAt(at);
      return record.position() + record.remaining() - at;
    }

    boolean stale() {
      return bytes.size() > 2 * liveBytes + STALE_BYTES_ALLOWED || liveBytes == 0;
    }

    boolean expiring(long nowS) {
      return earliestExpiryS < nowS - EXPIRES_EVERY_S;
    }
  }

  private final @Nullable Page[] pages = new Page[PAGES];
  private int nextToRewrite;

  static int pageOf(long id) {
    return (int) (HashCommon.murmurHash3(id) >>> 32) & (PAGES - 1);
  }

  /** Takes up a page that the store has. */
  void restore(int number, byte[] stored) {
    Page page = new Page();
    page.bytes.writeRaw(stored);
    page.savedBytes = stored.length;
    page.index(0);
    pages[number] = page;
  }

  /** An id's record, which is good until the next change. */
  @Nullable Input find(long id) {
    Page page = pages[pageOf(id)];
    int at = page == null ? -1 : page.entryAt.getOrDefault(id, -1);
    return page == null || at < 0 ? null : page.recordAt(at);
  }

  /** Replaces an id's record, or returns false if its page is full. */
  boolean put(long id, long expiresAtS, Output record) {
    boolean fits = !(pages[pageOf(id)] instanceof Page it) || it.liveBytes < MOST_LIVE_BYTES;
    if (fits) {
      append(id, expiresAtS, record);
    }
    return fits;
  }

  void remove(long id, long nowS) {
    if (find(id) != null) {
      append(id, nowS, new Output(0));
    }
  }

  /** Whether a {@link #save} would drop expired records. */
  boolean expiring(long nowS) {
    return Arrays.stream(pages).anyMatch(it -> it != null && it.expiring(nowS));
  }

  /**
   * Writes what has changed. {@code expired} hears of each id whose record is about to be dropped.
   */
  void save(long nowS, LongConsumer expired, Writer writer) {
    int roomBytes = REWRITTEN_BYTES_A_SAVE;
    for (Page page : pages) {
      roomBytes += page == null ? 0 : page.bytes.size() - page.savedBytes;
    }
    int first = nextToRewrite;
    for (int i = 0; i < PAGES; i++) {
      int number = (first + i) % PAGES;
      if (!(pages[number] instanceof Page page)) {
        continue;
      }
      if (roomBytes > 0 && (page.stale() || page.expiring(nowS))) {
        roomBytes -= page.liveBytes;
        nextToRewrite = number + 1;
        Page next = rewritten(page, nowS, expired);
        boolean empty = next.liveBytes == 0;
        pages[number] = empty ? null : next;
        Commit.Operation operation = empty ? Commit.Operation.DELETE : Commit.Operation.PUT;
        writer.write(operation, number, next.bytes.array(), next.savedBytes);
      } else if (page.savedBytes < page.bytes.size()) {
        byte[] added = Arrays.copyOfRange(page.bytes.array(), page.savedBytes, page.bytes.size());
        page.savedBytes = page.bytes.size();
        writer.write(Commit.Operation.APPEND, number, added, added.length);
      }
    }
  }

  /** A bit for each page that exists. */
  long stored() {
    long bits = 0;
    for (int number = 0; number < PAGES; number++) {
      bits |= pages[number] == null ? 0 : 1L << number;
    }
    return bits;
  }

  long weightBytes() {
    long bytes = 0;
    for (Page it : pages) {
      bytes += it == null ? 0 : it.bytes.array().length + INDEX_BYTES_AN_ID * it.entryAt.size();
    }
    return bytes;
  }

  private void append(long id, long expiresAtS, Output record) {
    Page page = pages[pageOf(id)];
    if (page == null) {
      page = new Page();
      pages[pageOf(id)] = page;
    }
    int at = page.bytes.size();
    page.reserve(MOST_ENTRY_HEAD_BYTES + record.size());
    page.bytes.writeLong(id).writeVarLong(expiresAtS).writeBytes(record.array(), 0, record.size());
    page.index(at);
  }

  private static Page rewritten(Page page, long nowS, LongConsumer expired) {
    Page next = new Page();
    next.entryAt.ensureCapacity(page.entryAt.size());
    for (Input in = page.from(0); in.remaining() > 0; ) {
      int at = in.position();
      long id = in.readLong();
      long expiresAtS = in.readVarLong();
      in.skip(in.readCount());
      if (page.entryAt.getOrDefault(id, -1) != at) {
        continue;
      }
      if (expiresAtS < nowS) {
        expired.accept(id);
      } else {
        next.bytes.writeRaw(page.bytes.array(), at, in.position() - at);
      }
    }
    next.index(0);
    next.savedBytes = next.bytes.size();
    next.earliestExpiryS = Math.max(next.earliestExpiryS, nowS);
    return next;
  }
}
