package dev.tern.core.shard;

import dev.tern.core.ActorId;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.link.HostLink;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import org.jspecify.annotations.Nullable;

/**
 * One actor's journal or pushes on their way to one region. What is confirmed is <i>released</i> up
 * to a position, that position is <i>cleared</i> by the standby's gate, and the {@link HostLink}
 * then pulls the messages. So the gate holds no bytes, and nothing is encoded before it can leave.
 * A position keeps its place at the gate, however far behind the standby is.
 *
 * <p>A flow starts again when its link has been down, or the receiver's shard has changed hosts.
 * Silence, which counts only from when all has left, is a reason to ask and none to repeat much.
 */
public abstract class LinkFlow implements HostLink.Source {
  /** So much costs no more to repeat than to ask after. */
  public static final int REPEATED_BYTES = 4 << 10;

  /** Until its oldest wait at the gate is so old, each position that is released gets its own. */
  private static final int PROMPT_MS = 1000;

  /**
   * From then on they lie one part in so many of that age apart. So their number grows only with
   * the logarithm of the lag.
   */
  private static final int WAIT_PARTS = 16;

  /** Whoever has it wakes it far more often, until he leaves memory. */
  private static final int ABANDONED_MS = 8000;

  protected final Shard shard;
  protected final ActorId id;
  private final boolean tellsOrder;
  private final Backoff silence = new Backoff();
  private int region;
  private @Nullable HostLink link;
  private boolean interrupted;
  private long released;
  private long wokenAtMs;
  private long asked;
  private long askedAtMs;
  private boolean mustSurvive;
  private int waits;

  /** None of its waits at the gate began earlier. */
  private long waitingSinceMs;

  private long cleared;
  private CommitStamp stamp = CommitStamp.NONE;

  /** {@code tellsOrder} says that its messages are a sequencer's. */
  protected LinkFlow(Shard shard, ActorId id, boolean tellsOrder) {
    this.shard = shard;
    this.id = id;
    this.tellsOrder = tellsOrder;
  }

  /** Takes out the message whose size {@link #nextBytes} has just given. */
  protected abstract ShardMessage next();

  @Override
  public final ShardEnvelope take() {
    silence.putOff(shard.host().loop().millis());
    return shard.host().links().envelope(region, shard.number(), stamp, next());
  }

  @Override
  public final boolean uses(HostLink asking) {
    interrupted |= link != way();
    return asking == link && !interrupted;
  }

  /**
   * Finds the way to a region. Returns whether there is one again, or a new one, so that what was
   * sent may be lost. Nothing leaves from an interruption until this has said so.
   */
  public final boolean resumeTowards(int to) {
    if (to != region) {
      // The way within a region has no gate.
      released = 0;
      asked = 0;
      cleared = 0;
      region = to;
    }
    HostLink way = way();
    boolean resumed = way != null && (interrupted || (link != null && way != link));
    interrupted = way == null;
    link = way;
    if (resumed) {
      answered();
    }
    return resumed;
  }

  /** Whether it is time to ask what has become of that which was sent. */
  public final boolean isOverdue(long nowMs) {
    if (link == null || waitsForLink()) {
      silence.putOff(nowMs);
    }
    return silence.fire(nowMs);
  }

  /** Says that the receiver has made progress. */
  public final void answered() {
    silence.restart(shard.host().loop().millis());
  }

  public final boolean waitsForLink() {
    return link != null && link.carries(this);
  }

  /** Says that more may be able to leave. */
  public final void wake() {
    askGate();
    if (link != null) {
      link.offer(this);
    }
  }

  /** Says that all up to a position is confirmed. */
  protected final void release(long position) {
    if (position > released) {
      released = position;
      askGate();
    }
  }

  /** Whether what it has may never leave, since nobody wakes it any more. */
  protected final boolean isAbandoned() {
    return shard.closed()
        || (cleared < released && shard.host().loop().millis() - wokenAtMs > ABANDONED_MS);
  }

  protected final long cleared() {
    return cleared;
  }

  protected final @Nullable HostLink link() {
    return link;
  }

  private void askGate() {
    long nowMs = shard.host().loop().millis();
    wokenAtMs = nowMs;
    waitingSinceMs = waits == 0 ? nowMs : waitingSinceMs;
    if (released <= cleared) {
      return;
    }
    if (mustSurvive != (tellsOrder && shard.host().standby().orderMustSurvive(id))) {
      mustSurvive = !mustSurvive; // Standbys have been turned on or off.
    } else if (asked == released
        || (waits > 0 && WAIT_PARTS * (nowMs - askedAtMs) < nowMs - waitingSinceMs - PROMPT_MS)) {
      return;
    }
    long position = released;
    CommitStamp latest = shard.witnesses().postmark();
    asked = position;
    askedAtMs = nowMs;
    waits++;
    shard
        .exit()
        .whenMayLeave(
            region,
            mustSurvive,
            () -> position > cleared && !isAbandoned(),
            () -> clear(position, latest, nowMs),
            this::dropped);
  }

  private void clear(long position, CommitStamp safe, long sinceMs) {
    waits--;
    waitingSinceMs = sinceMs;
    if (position > cleared) {
      cleared = position;
      stamp = safe;
    }
    wake();
  }

  private void dropped() {
    waits--;
    asked = 0;
  }

  private @Nullable HostLink way() {
    return shard.reaches(region) ? shard.host().links().to(region, shard.number()) : null;
  }
}
