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
 *
 * <p>A flow starts again when its link has been down, or the receiver's shard has changed hosts.
 * Silence, which counts only from when all has left, is a reason to ask and none to repeat much.
 */
public abstract class LinkFlow implements HostLink.Source {
  /** So much costs no more to repeat than to ask after. */
  public static final int REPEATED_BYTES = 4 << 10;

  /** The gate drops what has waited too long, or finds no room. */
  private static final int RELEASE_AGAIN_MS = 1000;

  /** Longer than the gate holds anything. */
  private static final int ABANDONED_MS = 8000;

  protected final Shard shard;
  protected final ActorId id;
  private final boolean tellsOrder;
  private final Backoff silence = new Backoff();
  private int region;
  private @Nullable HostLink link;
  private boolean interrupted;
  private long released;
  private long releasedAtMs;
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
    if (cleared < released && shard.host().loop().millis() - releasedAtMs > RELEASE_AGAIN_MS) {
      askGate();
    }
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

  /** Whether what it has may never leave, since nobody has it ask the gate again. */
  protected final boolean isAbandoned() {
    return shard.closed()
        || (cleared < released && shard.host().loop().millis() - releasedAtMs > ABANDONED_MS);
  }

  protected final long cleared() {
    return cleared;
  }

  protected final @Nullable HostLink link() {
    return link;
  }

  private void askGate() {
    long position = released;
    CommitStamp latest = shard.witnesses().postmark();
    releasedAtMs = shard.host().loop().millis();
    shard.exit().whenMayLeave(region, tellsOrder ? id : null, () -> clear(position, latest));
  }

  private void clear(long position, CommitStamp safe) {
    if (position > cleared) {
      cleared = position;
      stamp = safe;
      wake();
    }
  }

  private @Nullable HostLink way() {
    return shard.reaches(region) ? shard.host().links().to(region, shard.number()) : null;
  }
}
