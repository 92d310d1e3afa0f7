package dev.tern.core.effects;

import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When each of a shard's actors must next be woken. The entries lie in the store in order of time,
 * and memory holds only the earliest time. So a dormant actor's reminder costs no memory, and a new
 * owner reads one small page.
 */
public final class ReminderIndex {
  /** About thirty actors, which are woken together. */
  static final int PAGE_BYTES = 1 << 10;

  /** So many alarms of one millisecond are no chance. Each shard of the region has as many. */
  private static final int LEAST_CROWD = 4;

  /** Bounds the reads of a shard whose alarms lie close together. */
  private static final int LEAST_GAP_MS = 100;

  /** The wall clock may step, so it is looked at now and then. */
  private static final int LONGEST_SLEEP_MS = 5000;

  /** A new owner first serves the calls that waited for it. */
  private static final int FIRST_LOOK_MS = 500;

  /** Few calls wait for a handover, and a late alarm is taken for a sign of an outage. */
  private static final int FIRST_LOOK_AFTER_HANDOVER_MS = 100;

  /** A host is told of the bans that hold reminders back within a second of its first shard. */
  private static final int BANS_KNOWN_MS = 1000;

  /**
   * An {@link ActorExpiry} goes by the shard's clock, of which a crash loses what was not saved.
   */
  private static final int UNSAVED_CLOCK_S = 120;

  static final long NEVER = Long.MAX_VALUE;

  /** Wakes an actor, which must then move or clear its alarm. */
  public interface Bell {
    /** {@code heard} runs once the actor is loaded, or at once if this build cannot host it. */
    void ring(ActorId actor, long alarmMs, Runnable heard);

    /** Rings the alarms of these keys, and goes on once all have been heard. */
    default void ringAll(List<byte[]> keys, Runnable next) {
      int[] unheard = {keys.size() + 1};
      Runnable heard =
          () -> {
            if (--unheard[0] == 0) {
              next.run();
            }
          };
      keys.forEach(key -> ring(StoreKeys.actorOfAlarm(key), StoreKeys.timeOfAlarm(key), heard));
      heard.run();
    }
  }

  private final Shard shard;
  private final Loop loop;
  private final Bell bell;
  private final MisdatedAlarms misdated;
  private final CrowdedAlarms crowded;
  private final long openedAtMs;

  /** No confirmed alarm is earlier, except those that the sweep under way is yet to reach. */
  private long earliestMs = NEVER;

  private boolean sweeping;

  /** How far that sweep has come. A new owner's starts at 0. */
  private long sweptToMs = NEVER;

  private long restUntilMs = Long.MIN_VALUE;
  private Loop.@Nullable Timer sleep;

  public ReminderIndex(Shard shard, Bell bell) {
    this.shard = shard;
    this.loop = shard.host().loop();
    this.bell = bell;
    this.openedAtMs = loop.millis();
    this.misdated = new MisdatedAlarms(shard, bell);
    this.crowded = new CrowdedAlarms(shard, bell);
  }

  /** Looks for the alarms that earlier owners set. */
  public void resume() {
    boolean prompt =
        shard.clock().wasHandedOver() && shard.host().servingTime().hasServedHereFor(BANS_KNOWN_MS);
    int leastMs = prompt ? FIRST_LOOK_AFTER_HANDOVER_MS : FIRST_LOOK_MS;
    shard.schedule(leastMs + loop.random().nextInt(leastMs), () -> expect(0));
  }

  /** The time of the earliest alarm that is known of, and has yet to be heard. */
  public long firstMs() {
    return Math.min(crowded.firstMs(), Math.min(known(earliestMs), known(sweptToMs)));
  }

  private static long known(long timeMs) {
    return timeMs == 0 ? NEVER : timeMs;
  }

  /** For how long the shard has been served with no outage, as far as this host knows. */
  long servedMs() {
    return shard.clock().wasHandedOver()
        ? shard.host().servingTime().elapsedMs()
        : loop.millis() - openedAtMs;
  }

  public void clear(ActorId actor, long alarmMs) {
    shard.delete(StoreKeys.alarm(alarmMs, actor));
  }

  void set(ActorId actor, long alarmMs, boolean anyRepeats) {
    shard.put(
        StoreKeys.alarm(alarmMs, actor), anyRepeats ? misdated.stamp() : StoredState.NO_BYTES);
    shard.afterCommit(() -> expect(alarmMs));
  }

  private void expect(long alarmMs) {
    if (alarmMs < earliestMs) {
      earliestMs = alarmMs;
      sleep();
    }
  }

  private void sleep() {
    if (sleep != null) {
      sleep.cancel();
      sleep = null;
    }
    if (!sweeping && earliestMs != NEVER) {
      long restMs = Math.max(restUntilMs, loop.millis()) - loop.millis();
      long sleepMs =
          Math.clamp(earliestMs - shard.host().regionClock().nowMs(), restMs, LONGEST_SLEEP_MS);
      sleep = loop.scheduleMs(sleepMs, () -> shard.run(this::wake));
    }
  }

  private void wake() {
    shard.meta().saveClockIfAheadS(UNSAVED_CLOCK_S);
    misdated.check();
    if (earliestMs > shard.host().regionClock().nowMs()) {
      sleep();
      return;
    }
    byte[] from = StoreKeys.alarms(earliestMs);
    sweeping = true;
    sweptToMs = earliestMs;
    earliestMs = NEVER;
    sweep(from);
  }

  private void sweep(byte[] from) {
    if (shard.loadTrouble() != null) {
      shard.schedule(LEAST_GAP_MS, () -> sweep(from));
    } else {
      shard.scan(from, StoreKeys.alarms(NEVER), PAGE_BYTES, this::ringDue);
    }
  }

  private void ringDue(Store.Page page) {
    long wallMs = shard.host().regionClock().nowMs();
    List<byte[]> keys = page.entries().stream().map(Store.Entry::key).toList();
    if (!keys.isEmpty() && Arrays.equals(keys.getFirst(), MisdatedAlarms.LATEST_KEY)) {
      misdated.foundLatest(page.entries().getFirst().value());
      keys = keys.subList(1, keys.size());
    }
    List<byte[]> due =
        keys.stream().takeWhile(key -> StoreKeys.timeOfAlarm(key) <= wallMs).toList();
    if (due.size() < keys.size()) {
      expect(StoreKeys.timeOfAlarm(keys.get(due.size())));
    }
    if (!due.isEmpty()) {
      sweptToMs = StoreKeys.timeOfAlarm(due.getFirst());
    }
    if (due.size() >= LEAST_CROWD && StoreKeys.timeOfAlarm(due.get(LEAST_CROWD - 1)) == sweptToMs) {
      crowded.add(sweptToMs);
      sweep(StoreKeys.alarms(sweptToMs + 1));
      return;
    }
    Runnable next =
        due.size() == keys.size() && page.more()
            ? () -> shard.afterCommit(() -> goOnAfter(page.entries().getLast().key()))
            : this::endSweep;
    shard.host().stats().add(HostStats.Event.ALARM_RUNG, due.size());
    bell.ringAll(due, next);
  }

  /** A sweep that never catches up must not leave an alarm that has since been set behind it. */
  private void goOnAfter(byte[] key) {
    if (earliestMs <= StoreKeys.timeOfAlarm(key)) {
      endSweep();
    } else {
      sweep(StoreKeys.after(key));
    }
  }

  private void endSweep() {
    sweeping = false;
    sweptToMs = NEVER;
    restUntilMs = loop.millis() + LEAST_GAP_MS;
    sleep();
  }
}
