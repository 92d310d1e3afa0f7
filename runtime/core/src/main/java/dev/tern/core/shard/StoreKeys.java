package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a shard's keys in the store. The first byte says what a key holds. One more is
 * {@link dev.tern.core.store.Commit#stagingKey}.
 */
public final class StoreKeys {
  /** The things that a region may hold of an actor. */
  public enum Role {
    /** The actor itself, or a pointer to where it went. */
    HOME('a'),
    /** The region's copy of a multi-instance actor. */
    COPY('c'),
    /** The marks of the tasks that run beside that copy. They have no image. */
    TASKS('t');

    private static final Role[] ALL = values();
    private final char letter;

    Role(char letter) {
      this.letter = letter;
    }
  }

  /** The tables of a copy's header that can overflow into pages. Ordinals are on disk. */
  public enum PagedTable {
    ACCOUNTS,
    STREAM_MARKS
  }

  private static final char CHANGES = 'f';
  private static final char MEMORY = 'o';
  private static final char ALARM = 'r';
  private static final char ARCHIVE = 'v';
  private static final char OUTBOX = 'x';
  private static final char TRADE = 'd';

  /** In an archive's key, beside the two kinds of verdicts. */
  private static final int POOLED_KEYS = 2;

  /** Sorts just before the outbox, so that opening a shard takes one scan. */
  static final byte[] META = {'w'};

  static final byte[] OUTBOX_END = {OUTBOX + 1};

  private StoreKeys() {}

  public static byte[] images(Role role) {
    return new byte[] {(byte) role.letter};
  }

  public static byte[] image(Role role, ActorId actor) {
    return start(role.letter, actor).toBytes();
  }

  /** The actor that an image's or an outbox entry's key names. */
  public static ActorId actorOf(byte[] key) {
    return ActorId.read(new Input(key, 1, key.length - 1));
  }

  /** Whether a key holds an actor, a pointer, or something else that a handover takes along. */
  public static boolean ofHome(byte[] key) {
    return key[0] == Role.HOME.letter
        || key[0] == MEMORY
        || key[0] == TRADE
        || (key[0] == OUTBOX && roleOf(key) == Role.HOME);
  }

  /** Whether a key holds a copy's journal or its archive. */
  public static boolean ofJournalOrArchive(byte[] key) {
    return key[0] == ARCHIVE
        || (key[0] == OUTBOX
            && roleOf(key) == Role.COPY
            && !Arrays.equals(key, viewSnapshot(actorOf(key))));
  }

  /** Only in a backup: how many losses the shard had accepted, if any. */
  public static byte[] acceptedLosses() {
    return new byte[] {'!'};
  }

  /** Only in a backup that has all of a shard's rows: its epoch. */
  public static byte[] backedUpEpoch() {
    return new byte[] {'#'};
  }

  /** Where the directory's log was at the shard's last claim. */
  public static byte[] claimPosition() {
    return new byte[] {'n'};
  }

  /** A ticket that shows a replica to have all that came before. No restore puts it back. */
  public static byte[] erasureMark() {
    return new byte[] {'e'};
  }

  /** The record that an actor has been erased. These follow the {@link #erasureMark}. */
  public static byte[] erasure(ActorId actor) {
    return start('e', actor).toBytes();
  }

  public static boolean isErasure(byte[] key) {
    return ofErasures(key) && key.length > 1;
  }

  /** Whether a key is of such a record, or of the mark. */
  public static boolean ofErasures(byte[] key) {
    return key[0] == erasureMark()[0];
  }

  /** A page of the keys that other regions have had confirmed. A backup leaves it out. */
  public static byte[] confirmedKeys(long page) {
    return new Output(9).writeByte('k').writeLong(page).toBytes();
  }

  /** Names versions whose keys are missing from those pages. It sorts after all of them. */
  public static byte[] keyGap(long ticket) {
    return confirmedKeys(Long.MIN_VALUE | ticket);
  }

  /** In one shard, the key of the region's bans. A backup leaves it out. */
  public static byte[] quarantine() {
    return new byte[] {'q'};
  }

  /** The mark of the shard's last batch. The scan that opens it finds this, and the next two. */
  public static byte[] lastMark() {
    return new byte[] {'w', 'm'};
  }

  /** The marks at which the epochs before that one ended. */
  public static byte[] earlierMarks() {
    return new byte[] {'w', 'e'};
  }

  /** The marks that other regions have left with the shard. */
  public static byte[] othersMarks() {
    return new byte[] {'w', 'o'};
  }

  /** Which regions have checked the shard's past, and which witness its handovers. */
  public static byte[] witnessRegions() {
    return new byte[] {'w', 'r'};
  }

  /** The names of the nodes that witness a shard of a database, which that scan finds too. */
  public static byte[] witnessNames() {
    return new byte[] {'w', 'n'};
  }

  /** The note of {@link UnsavedViews}, which that scan finds too. */
  public static byte[] unsavedViews() {
    return new byte[] {'w', 'u'};
  }

  /** A page of {@link StoredCopies}, which that scan finds too. */
  static byte[] copyList(int page) {
    return new byte[] {'w', 'l', (byte) page};
  }

  static boolean isCopyList(byte[] key) {
    return key.length == 3 && Arrays.equals(key, copyList(key[2]));
  }

  /** The bounds of a type's {@link ChangeLog}, which that scan finds too. */
  static byte[] changeLog(int type) {
    return new Output(6).writeByte('w').writeByte(CHANGES).writeInt(type).toBytes();
  }

  static boolean isChangeLog(byte[] key) {
    return key.length == 6 && Arrays.equals(key, changeLog(typeOfChangeLog(key)));
  }

  static int typeOfChangeLog(byte[] key) {
    return new Input(key, 2, Integer.BYTES).readInt();
  }

  /** The page of that log which begins at a position. A backup leaves it out. */
  static byte[] changes(int type, long start) {
    return new Output(13).writeByte(CHANGES).writeInt(type).writeLong(start).toBytes();
  }

  static long startOfChanges(byte[] key) {
    return new Input(key, key.length - Long.BYTES, Long.BYTES).readLong();
  }

  public static byte[] outboxes() {
    return new byte[] {OUTBOX};
  }

  public static byte[] memories() {
    return new byte[] {MEMORY};
  }

  public static byte[] memories(ActorId actor) {
    return start(MEMORY, actor).toBytes();
  }

  /**
   * The key of an outcome that belongs to the actor's state, and so holds in every region. It names
   * the era, because every region that the actor has left keeps such outcomes for a while, and a
   * restore may have taken the actor back to before them.
   */
  public static byte[] outcome(ActorId actor, int era, CallId id) {
    Output key = startOutcome(actor, era);
    id.write(key);
    return key.toBytes();
  }

  public static byte[] outcomes(ActorId actor, int era) {
    return startOutcome(actor, era).toBytes();
  }

  /** The key of an actor's record of this number. It passes for an {@link #outcome}. */
  public static byte[] trade(ActorId actor, long number) {
    return start(TRADE, actor)
        .writeVarLong(0)
        .writeInt((int) (number % TradeRows.MOST_OF_AN_ACTOR))
        .toBytes();
  }

  /** The key of a {@link TaskPartner}. It lies among the keeper's trades, and is longer. */
  static byte[] taskPartner(ActorId keeper, ActorId partner) {
    Output key = start(TRADE, keeper).writeVarLong(0);
    partner.write(key);
    return key.toBytes();
  }

  /**
   * The key of a {@link RegionContact}. It passes for that of an actor's partnership with itself.
   */
  static byte[] regionContact(ActorId actor, int what) {
    return new Output().writeRaw(taskPartner(actor, actor)).writeVarLong(what).toBytes();
  }

  /** Given a key that {@link #isTaskPartner}. */
  public static boolean isRegionContact(byte[] key) {
    return partnerOf(key).equals(actorOf(key));
  }

  public static boolean isTaskPartner(byte[] key) {
    return isTrade(key) && afterActor(key).remaining() > 1 + Integer.BYTES;
  }

  static ActorId partnerOf(byte[] key) {
    Input in = afterActor(key);
    in.readVarLong();
    return ActorId.read(in);
  }

  public static byte[] trades(ActorId actor) {
    return start(TRADE, actor).toBytes();
  }

  public static byte[] trades() {
    return new byte[] {TRADE};
  }

  public static boolean isTrade(byte[] key) {
    return key[0] == TRADE;
  }

  /** The key of the outcome of a call whose id holds in one region alone. */
  public static byte[] memory(ActorId actor, int region, CallId id) {
    Output key = start(MEMORY, actor).writeVarLong(region);
    id.write(key);
    return key.toBytes();
  }

  /** Whether a memory's key is of an id that holds in one region only, as those of a copy do. */
  static boolean regional(byte[] memoryKey) {
    Input in = new Input(memoryKey, 1, memoryKey.length - 1);
    in.skip(in.readCount());
    return in.readVarLong() != 0;
  }

  /** The key of what an heir knows of a region that left. It sorts before every other memory. */
  public static byte[] memoryOfRegion(int region) {
    return new Output().writeByte(MEMORY).writeByte(0).writeVarLong(region).toBytes();
  }

  /** Whether a memory's key is one of {@link #memoryOfRegion}. */
  public static boolean isMemoryOfRegion(byte[] key) {
    return key[1] == 0;
  }

  /** Whether a memory's key is that of an {@link #outcome}. */
  public static boolean isOutcome(byte[] key) {
    return !isMemoryOfRegion(key) && regionOfMemory(key) == 0;
  }

  /** The region that a memory's key names. */
  public static int regionOfMemory(byte[] key) {
    return afterActor(key).readVarInt();
  }

  /** The id in the key of a {@link #memory} whose region is not 0. */
  public static CallId callOfMemory(byte[] key) {
    Input in = afterActor(key);
    in.readVarInt();
    return CallId.read(in);
  }

  /** The same, or that in the key of an {@link #outcome}. */
  public static CallId callOf(byte[] key) {
    int start = startOfCall(key);
    return CallId.read(new Input(key, start, key.length - start));
  }

  /** Where the id begins, in the key of a {@link #memory} or an {@link #outcome}. */
  static int startOfCall(byte[] key) {
    Input in = afterActor(key);
    if (in.readVarInt() == 0) {
      in.readVarInt();
    }
    return in.position();
  }

  public static byte[] archives() {
    return new byte[] {ARCHIVE};
  }

  public static byte[] archives(ActorId actor) {
    return start(ARCHIVE, actor).toBytes();
  }

  /** The key of a page of a copy's verdicts on one client's updates, from a number on. */
  public static byte[] archive(ActorId actor, long client, boolean confirmations, long span) {
    return start(ARCHIVE, actor)
        .writeLong(client)
        .writeBoolean(confirmations)
        .writeLong(span)
        .toBytes();
  }

  /** The key of a page of pooled keys. It lies in the archive, behind its pool's verdicts. */
  public static byte[] keyPage(ActorId actor, Pooling.Page page) {
    return start(ARCHIVE, actor)
        .writeLong(page.pool())
        .writeByte(POOLED_KEYS)
        .writeLong(page.second())
        .toBytes();
  }

  /** For a key of the archive, null unless it is of such a page. */
  public static Pooling.@Nullable Page keyPageOf(byte[] key) {
    Input in = afterActor(key);
    if (in.remaining() <= Long.BYTES) {
      return null;
    }
    long pool = in.readLong();
    return in.readByte() == POOLED_KEYS ? new Pooling.Page(pool, in.readLong()) : null;
  }

  /** The number at which a page of verdicts begins. */
  public static long archivedSpan(byte[] key) {
    return new Input(key, key.length - Long.BYTES, Long.BYTES).readLong();
  }

  /** The key of a page of records. It lies among the archive's keys, and is shorter than those. */
  public static byte[] recordPage(ActorId actor, PagedTable table, int page) {
    return start(ARCHIVE, actor).writeByte(table.ordinal()).writeByte(page).toBytes();
  }

  /** For a key of the archive, null unless it is of a page of records. */
  public static @Nullable PagedTable tableOfPage(byte[] key) {
    Input in = afterActor(key);
    return in.remaining() == 2 ? in.readEnum(PagedTable.values()) : null;
  }

  public static int numberOfPage(byte[] key) {
    return key[key.length - 1];
  }

  /** The key that marks an actor as having something undelivered, and the prefix of its entries. */
  public static byte[] outbox(Role role, ActorId actor) {
    return start(OUTBOX, actor).writeByte(role.ordinal()).toBytes();
  }

  /** An outbox entry that concerns a region's updates from a position on. */
  public static byte[] outbox(Role role, ActorId actor, int region, long position) {
    return start(OUTBOX, actor)
        .writeByte(role.ordinal())
        .writeVarLong(region)
        .writeLong(position)
        .toBytes();
  }

  /** A copy's stored tentative view, which sorts before the batches of its journal. */
  public static byte[] viewSnapshot(ActorId actor) {
    return outbox(Role.COPY, actor, 0, 0);
  }

  /** The outbox entry, with no value, that marks an actor as having letters undelivered. */
  public static byte[] mail(ActorId actor) {
    return outbox(Role.HOME, actor, 0, 0);
  }

  /** The outbox entry of an unfinished task. Its region is 0 unless it began at a copy. */
  public static byte[] taskMark(ActorId actor, int region, CallId id) {
    Output key = new Output().writeRaw(outbox(region == 0 ? Role.HOME : Role.TASKS, actor));
    id.write(key.writeVarLong(0).writeVarLong(region));
    return key.toBytes();
  }

  public static boolean isTaskMark(byte[] key) {
    if (key[0] != OUTBOX) {
      return false;
    }
    Input in = afterActor(key);
    in.readEnum(Role.ALL);
    return in.remaining() > 1 + Long.BYTES && in.readVarLong() == 0;
  }

  public static boolean isMarkOfTaskAtCopy(byte[] key) {
    return key[0] == OUTBOX && roleOf(key) == Role.TASKS;
  }

  /** The first key of the alarms that are set for a time on the wall clock, or later. */
  public static byte[] alarms(long fromMs) {
    return new Output().writeByte(ALARM).writeLong(fromMs).toBytes();
  }

  public static byte[] alarm(long wallMs, ActorId actor) {
    Output key = new Output().writeRaw(alarms(wallMs));
    actor.write(key);
    return key.toBytes();
  }

  public static long timeOfAlarm(byte[] key) {
    return new Input(key, 1, Long.BYTES).readLong();
  }

  public static ActorId actorOfAlarm(byte[] key) {
    return ActorId.read(new Input(key, 1 + Long.BYTES, key.length - 1 - Long.BYTES));
  }

  static Role roleOf(byte[] outboxKey) {
    return afterActor(outboxKey).readEnum(Role.ALL);
  }

  private static Input afterActor(byte[] key) {
    Input in = new Input(key, 1, key.length - 1);
    in.skip(in.readCount());
    return in;
  }

  /** The prefixes of all keys that can be one actor's, whatever they hold. */
  public static List<byte[]> allOf(ActorId actor) {
    return IntStream.rangeClosed('a', 'z')
        .mapToObj(it -> start((char) it, actor).toBytes())
        .filter(it -> !isErasure(it))
        .toList();
  }

  /** The first key that follows this one. */
  public static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** The first key that follows all keys with this prefix. */
  public static byte[] beyond(byte[] prefix) {
    int last = prefix.length - 1;
    while (prefix[last] == (byte) 0xFF) {
      last--;
    }
    byte[] end = Arrays.copyOf(prefix, last + 1);
    end[last]++;
    return end;
  }

  /** No region has the id 0. */
  private static Output startOutcome(ActorId actor, int era) {
    return start(MEMORY, actor).writeVarLong(0).writeVarLong(era);
  }

  private static Output start(char letter, ActorId actor) {
    Output key = new Output(actor.bytes().length + 32).writeByte(letter);
    actor.write(key);
    return key;
  }
}
