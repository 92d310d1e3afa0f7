package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Entry;
import dev.tern.core.store.Store.Fence;
import dev.tern.core.store.Store.Mark;
import dev.tern.core.store.Store.Page;
import java.util.List;
import java.util.Optional;

/** The caller's half of the format that {@link RegionRules} reads and answers in. */
public final class RegionRequests {
  /** An entry's first byte. Ordinals are on disk. */
  enum Kind {
    COMMIT,
    FENCES,
    /** Of disk format 7. Some replicas may have applied it then, so no history lists it. */
    OLD_COLD_START,
    /** A commit that follows its needs. */
    COMMIT_WITH_NEEDS,
    /** A {@link StandbyRequest}. */
    STANDBY,
    /** A {@link FillStep}. */
    FILL,
    /** An epoch, and fences that lead above it. */
    FENCES_ABOVE,
    COLD_START,
    /** A {@link MoveStep} that follows its needs. */
    MOVE,
    /** News for the {@link LedgerRow}. */
    GROUPS,
    /** See {@link dev.tern.core.standby.StandbyGroup#adopt}. */
    ADOPT;

    static boolean isColdStart(int ordinal) {
      return ordinal == COLD_START.ordinal() || ordinal == OLD_COLD_START.ordinal();
    }
  }

  /** A question's first byte. */
  enum Question {
    READ,
    SCAN
  }

  /** In place of an epoch, with the group to ask in place of the cold start. */
  public static final long REDIRECTED = Long.MAX_VALUE;

  /**
   * Added to a fence's assignment, it leaves an epoch that has ended as it is. The answer then has
   * it added to that epoch, and the sequence in place of the cold start.
   */
  public static final long UNLESS_ENDED = Store.ENDED;

  private RegionRequests() {}

  /** A group does not serve a shard, and names one that may. */
  public record Redirect(int shard, int group) {
    void write(Output out) {
      out.writeVarLong(shard).writeVarLong(group);
    }
  }

  /** Answered with whether a batch came too early, the stale shards, and the redirects. */
  public static byte[] commit(Commit commit) {
    Output entry = new Output(1 + commit.bytes().length);
    return entry.writeByte(Kind.COMMIT.ordinal()).writeRaw(commit.bytes()).array();
  }

  /** The answer to this, to any commit and to fences ends with the group's {@link LogVector}. */
  public static byte[] commit(Commit commit, LogVector needs) {
    if (needs.term() == 0) {
      return commit(commit);
    }
    Output head = needs.write(new Output(32).writeByte(Kind.COMMIT_WITH_NEEDS.ordinal()));
    Output entry = new Output(head.size() + commit.bytes().length);
    return entry.writeRaw(head.array(), 0, head.size()).writeRaw(commit.bytes()).array();
  }

  public static boolean readTooEarly(Input answer) {
    return answer.readBoolean();
  }

  public static int[] readStale(Input answer) {
    int[] shards = new int[answer.readCount()];
    for (int i = 0; i < shards.length; i++) {
      shards[i] = answer.readVarInt();
    }
    return shards;
  }

  public static List<Redirect> readRedirects(Input answer) {
    return answer.readList(in -> new Redirect(in.readVarInt(), in.readVarInt()));
  }

  public static byte[] adopt() {
    return new byte[] {(byte) Kind.ADOPT.ordinal()};
  }

  /** Starts an entry of fences, which is answered with a {@link #readFence} for each. */
  public static Output fences() {
    return new Output().writeByte(Kind.FENCES.ordinal());
  }

  /** The same, for fences that lead above an epoch. */
  public static Output fencesAbove(long epoch) {
    return new Output().writeByte(Kind.FENCES_ABOVE.ordinal()).writeVarLong(epoch);
  }

  public static void addFence(Output fences, int shard, long assignment, int token) {
    EpochToken.write(fences, shard, token).writeVarLong(assignment);
  }

  /** One as the logs of disk format 8 have them, whose epoch takes batches that bear no token. */
  public static void addFence(Output fences, int shard, long assignment) {
    addFence(fences, shard, assignment, EpochToken.NONE);
  }

  /** Its epoch may be {@link #REDIRECTED}. */
  public static Fence readFence(Input answer) {
    return new Fence(answer.readVarLong(), answer.readLong(), answer.readInt());
  }

  public static byte[] read(Mark mark, byte[] key) {
    return question(Question.READ, mark).writeBytes(key).toBytes();
  }

  public static Optional<byte[]> readValue(Input answer) {
    return answer.readBoolean()
        ? Optional.of(answer.readRaw(answer.remaining()))
        : Optional.empty();
  }

  public static byte[] scan(Mark mark, byte[] from, byte[] to, int maxBytes) {
    Output question = question(Question.SCAN, mark).writeBytes(from).writeBytes(to);
    return question.writeVarLong(Math.max(0, maxBytes)).toBytes();
  }

  public static Page readPage(Input answer) {
    return new Page(
        answer.readList(in -> new Entry(in.readBytes(), in.readBytes())), answer.readBoolean());
  }

  private static Output question(Question kind, Mark mark) {
    Output question =
        EpochToken.write(new Output().writeByte(kind.ordinal()), mark.shard(), mark.token());
    return question.writeVarLong(mark.epoch()).writeVarLong(mark.sequence());
  }
}
