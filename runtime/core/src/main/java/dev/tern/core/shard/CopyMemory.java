package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a host's copies that wait for their sequencers, and so cannot rest.
 *
 * <p>As it fills, first those that are idle and get no verdicts fall dormant: all but their names
 * is in the store, and is read again when there is room and reason. Then copies with an old backlog
 * take no more updates, the heavy ones first, and at last none does. Heavy ones can fill it alone,
 * so there is a reserve for the light ones, and for reading those that have no backlog. What a
 * shard's last owner left begins dormant too, so a host can take over any number of journals.
 */
public final class CopyMemory implements PendingWork.Chore {
  /** A copy that has entries in the outbox, and is not in memory. */
  public interface Sleeper {
    /** False once a call has woken it, or its shard is lost. */
    boolean dormant();

    boolean worthWaking(long nowMs);

    void wake();

    /** Whether it was woken just now, and has yet to be read. */
    boolean loading(long nowMs);
  }

  private static final Answer.Refused FULL =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "this host has no memory for more that awaits a sequencer; try again later");

  private static final long HEAVY_BYTES = 256 << 10;

  private static final int LOOKS_A_ROUND = 512;
  private static final int MOST_LOADS = 128;

  /** However full the host is, so that no backlog can keep the others from their verdicts. */
  private static final int WAKES_ONE_EVERY_MS = 1000;

  private final PendingWork chores;
  private final long shareBytes;
  private final ByteBudget awake;
  private final ByteBudget reserve;
  private final ByteBudget light;
  private final ByteBudget names;
  private final ByteBudget pages;
  private final ArrayDeque<Sleeper> sleepers = new ArrayDeque<>();
  private final ArrayDeque<Sleeper> loads = new ArrayDeque<>();

  /** What a copy is expected to weigh before it has been read, going by the last few. */
  private long likelyBytes = 2 << 20;

  private long wokeAtMs;
  private boolean enlisted;

  public CopyMemory(Loop loop, PendingWork chores, HostBudgets budgets) {
    this.chores = chores;
    this.shareBytes = budgets.memoryBytes() / 4;
    this.awake = budgets.copies();
    this.reserve = new ByteBudget(awake.mostBytes() / 4);
    this.light = reserve.part(awake.mostBytes() / 8);
    this.names = budgets.dormant();
    this.pages = budgets.copyPages();
    this.wokeAtMs = loop.millis();
  }

  /** For the copies that are in memory. */
  public ByteBudget awake() {
    return awake;
  }

  /**
   * What a copy counts in besides, if anything.
   *
   * @param readWhenFull whether only the reserve had room to read it
   */
  public @Nullable ByteBudget reserveOf(long ownBytes, boolean readWhenFull) {
    return isLight(ownBytes) ? light : readWhenFull ? reserve : null;
  }

  private static boolean isLight(long ownBytes) {
    return ownBytes <= HEAVY_BYTES;
  }

  /** For what is left of the dormant ones. */
  public ByteBudget names() {
    return names;
  }

  /** For the records that crowded copies keep of their clients, whether they wait or rest. */
  public ByteBudget pages() {
    return pages;
  }

  /** Whether copies that can should give their memory back. */
  public boolean crowded() {
    return awake.usedBytes() > shareBytes / 2 || awake.halfUsed();
  }

  /** The same, of one copy. A few light ones would free nothing, and might not get back in. */
  public boolean wantsBack(long ownBytes) {
    return crowded() && (!isLight(ownBytes) || light.usedBytes() > shareBytes / 16);
  }

  /** Null if a copy may be brought into memory; otherwise why not. */
  public Answer.@Nullable Refused refusalToLoad(boolean dormant) {
    return awake.exceeded() && (dormant || reserve.exceeded() || overfull(0)) ? FULL : null;
  }

  /** Whether even the reserve is spent. A light copy that has turned heavy took its room there. */
  private boolean overfull(long ownBytes) {
    return awake.usedBytes() - ownBytes > awake.limitBytes() / 4 * 5;
  }

  /** Null if a large copy that has been read may stay; otherwise why not. */
  public Answer.@Nullable Refused refusalToWait() {
    return overfull(0) ? FULL : null;
  }

  /**
   * Null if a copy may take another update; otherwise why not.
   *
   * @param ownBytes what it holds under bounds of its own. A lone copy always has room for that.
   * @param stuck whether its sequencer is not keeping up, so that the update would stay for long
   */
  public Answer.@Nullable Refused refusalToGrow(long ownBytes, boolean stuck) {
    long limitBytes = stuck ? awake.limitBytes() / 4 * 3 : awake.limitBytes();
    boolean full =
        awake.usedBytes() - ownBytes > limitBytes
            && (!isLight(ownBytes) || light.exceeded() || overfull(ownBytes));
    return full || (stuck && (names.exceeded() || crowdsOthersOut(ownBytes))) ? FULL : null;
  }

  /** Heavy copies leave an eighth to the light ones, unless one has the host nearly to itself. */
  private boolean crowdsOthersOut(long ownBytes) {
    long eighth = awake.limitBytes() / 8;
    return !isLight(ownBytes)
        && awake.usedBytes() > 5 * eighth
        && awake.usedBytes() - ownBytes > eighth;
  }

  /** Hears what a dormant copy turned out to weigh. */
  public void loaded(long bytes) {
    likelyBytes = Math.max(bytes, likelyBytes - likelyBytes / 8);
  }

  public void add(Sleeper sleeper) {
    sleepers.add(sleeper);
    if (!enlisted) {
      enlisted = true;
      chores.add(this);
    }
  }

  @Override
  public boolean attend(long nowMs) {
    loads.removeIf(it -> !it.loading(nowMs));
    for (int looks = Math.min(sleepers.size(), LOOKS_A_ROUND); looks > 0; looks--) {
      Sleeper next = sleepers.remove();
      if (next.dormant() && hasRoomToWake(nowMs) && next.worthWaking(nowMs)) {
        wokeAtMs = nowMs;
        loads.add(next);
        next.wake();
      } else if (next.dormant()) {
        sleepers.add(next);
      }
    }
    enlisted = !sleepers.isEmpty() || !loads.isEmpty();
    return enlisted;
  }

  /** They leave an eighth to the calls. */
  private boolean hasRoomToWake(long nowMs) {
    long expectedBytes = awake.usedBytes() + loads.size() * likelyBytes;
    return loads.size() < MOST_LOADS
        && (expectedBytes < awake.limitBytes() / 8 * 7 || nowMs - wokeAtMs >= WAKES_ONE_EVERY_MS);
  }
}
