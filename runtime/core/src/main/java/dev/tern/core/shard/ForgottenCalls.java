package dev.tern.core.shard;

import static dev.tern.core.cluster.DateLeaps.KEY_LASTS_MS;
import static dev.tern.core.cluster.DateLeaps.SLACK_MS;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.cluster.CallClock;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.store.Store;
import java.util.List;

/**
 * The dates of the calls whose outcomes a shard may have forgotten. Such a call cannot be told from
 * a new one, so it never runs. Whoever drops an outcome or a client asks here first, and the date
 * is saved in the same batch or an earlier one. No clock need be right for that: the clock only
 * puts forgetting off, until no call that is still being retried would be turned away for it.
 *
 * <p>A repeat of a key bears a date of its own, so the date that is saved allows for the key's
 * lifetime and for the {@link DateLeaps} within it.
 *
 * <p>A sequencer's keys have a date of their own. An update may wait in a journal for as long as a
 * partition lasts, and only they are kept for that long.
 */
public final class ForgottenCalls {
  /** The longest deadline of a caller. */
  private static final long RETRIED_FOR_MS = 3 * 60_000;

  /** A minute short of the usual retention, so that no outcome with a right date waits for it. */
  private static final long KEPT_MS = KEY_LASTS_MS + 2 * SLACK_MS + RETRIED_FOR_MS;

  private final Shard shard;
  private final Runnable leapListener;

  ForgottenCalls(Shard shard) {
    this.shard = shard;
    this.leapListener = () -> shard.schedule(0, this::learnLeaps);
  }

  /** Whether a call of this date that has no outcome may have had one. 0 is no date. */
  public boolean mayInclude(long bornMs) {
    return bornMs != 0 && (bornMs <= shard.meta().forgottenThroughMs() || heldAfterLeap(bornMs));
  }

  /**
   * A region that was cut off may tell of its leap only after the first call is forgotten, or never
   * have seen it. Some leap shows when its time meets the others'. From then on, a call is also
   * turned away if it is as old as those that a busy shard forgets.
   */
  private boolean heldAfterLeap(long bornMs) {
    DateLeaps leaps = clock().leaps();
    boolean held = !leaps.isEmpty() && leaps.shiftedMs(bornMs) + KEPT_MS - KEY_LASTS_MS <= dateMs();
    if (held) {
      shard.host().stats().add(HostStats.Event.CALL_OLD_BY_CLOCK);
    }
    return held;
  }

  /** Whether the outcomes of all calls up to this date can be dropped with no more ado. */
  public boolean cover(long bornMs) {
    return bornMs == 0 || covers(shard.meta().leaps().mostShiftedMs(bornMs));
  }

  /** Says whether an expired outcome of this date may be dropped, and if so takes note of it. */
  public boolean tryForget(long bornMs) {
    if (bornMs == 0 || covers(shiftedMs(bornMs))) {
      return true;
    }
    boolean old = isOld(bornMs, 0);
    if (old) {
      raise(lastRepeatMs(shiftedMs(bornMs)), 0);
    }
    return old;
  }

  /**
   * The same for a sequencer's key, when all updates that were accepted so long ago are resolved.
   */
  public boolean tryForgetKey(long bornMs, long resolvedAgoMs) {
    boolean old = isOld(bornMs, resolvedAgoMs);
    if (old && bornMs != 0) {
      long throughMs = lastRepeatMs(shiftedMs(bornMs));
      raise(throughMs, throughMs);
    }
    return old;
  }

  /** The date of a call that is made now. */
  public long dateMs() {
    return clock().dateMs(shard.host().loop().millis());
  }

  /** What goes along with outcomes to another shard, the {@link ExpiredTaskDays} included. */
  public List<Store.Entry> entries() {
    ShardMeta meta = shard.meta();
    return entries(
        meta.forgottenDays(),
        meta.forgottenThroughMs(),
        meta.keysForgottenThroughMs(),
        meta.leaps());
  }

  /** What a backup holds. A restore leaves every earlier task in doubt, so it needs no days. */
  public static List<Store.Entry> entries(long throughMs, long keysThroughMs, DateLeaps leaps) {
    return entries(ExpiredTaskDays.NONE, throughMs, keysThroughMs, leaps);
  }

  private static List<Store.Entry> entries(
      ExpiredTaskDays days, long throughMs, long keysMs, DateLeaps leaps) {
    if (throughMs == 0 && days.equals(ExpiredTaskDays.NONE) && leaps.equals(DateLeaps.NONE)) {
      return List.of();
    }
    Output out = new Output().writeRaw(days.toBytes()).writeVarLong(throughMs).writeVarLong(keysMs);
    return List.of(new Store.Entry(ExpiredTaskDays.KEY, leaps.write(out).toBytes()));
  }

  /** Takes on one of another shard's {@link #entries}. */
  void inherit(Store.Entry entry) {
    Input in = new Input(entry.value());
    shard.meta().forget(ExpiredTaskDays.read(in));
    raise(in.readVarLong(), in.readVarLong());
    shard.meta().learn(DateLeaps.read(in));
  }

  /**
   * Has each leap saved at once, since the clocks may be right again when the nodes next start.
   * They then learn it here, and tell the regions that were out of reach.
   */
  void watchLeaps() {
    clock().recall(shard.meta().seenLeaps());
    clock().addLeapListener(leapListener);
    learnLeaps();
    // Its nodes may have started ahead. Even in an idle region, the next start must see that.
    if (shard.number() == 0 && shard.epoch() > 1 && shard.meta().latelyApart()) {
      shard.meta().saveClockIfAheadS(-1);
    }
  }

  void close() {
    clock().removeLeapListener(leapListener);
  }

  private void learnLeaps() {
    shard.meta().learnSeen(clock().leaps());
  }

  /** Has callers told a later date than any that is forgotten, whatever the clocks now say. */
  void announce() {
    long throughMs = shard.meta().forgottenThroughMs();
    if (throughMs != 0) {
      clock().raiseFloor(throughMs + RETRIED_FOR_MS, shard.host().loop().millis());
    }
  }

  private void raise(long throughMs, long keysThroughMs) {
    shard.meta().forgetThrough(throughMs);
    shard.meta().forgetKeysThrough(keysThroughMs);
    announce();
  }

  private boolean isOld(long bornMs, long agoMs) {
    return shiftedMs(bornMs) + KEPT_MS <= clock().ownDateMs(shard.host().loop().millis()) - agoMs;
  }

  private CallClock clock() {
    return shard.host().regionClock().calls();
  }

  private long shiftedMs(long bornMs) {
    return shard.meta().leaps().shiftedMs(bornMs);
  }

  private boolean covers(long shiftedMs) {
    return lastRepeatMs(shiftedMs) <= shard.meta().forgottenThroughMs();
  }

  private static long lastRepeatMs(long bornMs) {
    return Math.ceilDiv(bornMs + KEY_LASTS_MS + SLACK_MS, SLACK_MS) * SLACK_MS;
  }
}
