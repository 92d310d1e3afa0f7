package dev.tern.transport;

import dev.tern.api.Identity;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.call.Role;
import dev.tern.transport.RateLimiter.Limit;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;

/** One connection's dealings with the {@link RateLimiter}. One thread at a time may use it. */
public final class ClientThrottle {
  /** So many bytes cost as much as one more request. */
  private static final int UNIT_BYTES = 4096;

  /** So much of a message of upkeep costs its subject nothing. */
  private static final int UPKEEP_BYTES = 512;

  /** A stream is dropped if what was read before it could be paused runs up this much debt. */
  private static final long MOST_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long FREE_REQUEST_EVERY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After so long a silence, what is read for as long again may have been held up on its way. */
  private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final RateLimiter limiter;
  private final Channel channel;
  private final String address;
  private final int strangerBucket;
  private long freeRequestAtNanos = System.nanoTime();
  private boolean freeCheck = true;
  private boolean checking;
  private boolean paid;
  private boolean refunded;
  private boolean paused;

  /** What a stream has brought since the last whole unit, so that small reads add up. */
  private int unpaidBytes;

  private long readAtNanos = System.nanoTime();
  private long silentFromNanos;
  private long backlogUntilNanos = System.nanoTime();
  private long backlogUnits;

  ClientThrottle(RateLimiter limiter, Channel channel) {
    this.limiter = limiter;
    this.channel = channel;
    this.address = ConnectionLimiter.Client.strangerAt(channel).name();
    this.strangerBucket =
        limiter.strangers.bucketOf(limiter.isProxy(channel) ? channel.id().asLongText() : address);
  }

  /**
   * Whether a request of nobody known may go on. Whatever its address owes, a connection has one
   * request a second with no token, for a probe, and one after each good request, for a CORS
   * preflight. Its tokens are checked until one is bad. So an abuser does not lock out its
   * neighbours.
   *
   * @param hasToken whether the request may cost the check of a signature
   */
  public boolean admitsStranger(boolean hasToken, long bytes) {
    checking = hasToken;
    if (hasToken && freeCheck) {
      freeCheck = false;
      return true;
    }
    if (!hasToken && bytes == 0 && (paid || System.nanoTime() - freeRequestAtNanos >= 0)) {
      paid = false;
      freeRequestAtNanos = System.nanoTime() + FREE_REQUEST_EVERY_NANOS;
      return true;
    }
    if (limiter.strangers.take(strangerBucket, 1 + bytes / UNIT_BYTES)) {
      return true;
    }
    limiter.report(Limit.STRANGER_REQUESTS, address);
    return false;
  }

  /** Whether a request of a known caller may go on. */
  public boolean admits(Identity caller, long bytes) {
    checking = false;
    return charges(caller, bytes);
  }

  /** The same, for a request that was let in before its caller or its size was known. */
  public boolean charges(Identity caller, long bytes) {
    if (Role.SERVICE.isHeldBy(caller)
        || limiter.subjects.take(bucketOf(caller), 1 + bytes / UNIT_BYTES)) {
      return true;
    }
    limiter.report(Limit.SUBJECT_CALLS, nameOf(caller));
    return false;
  }

  /** Charges the address for a body that came with no length and no good token. */
  public void chargeStranger(long bytes) {
    limiter.strangers.charge(strangerBucket, bytes / UNIT_BYTES);
  }

  /** Says that a token was good. Its subject takes over the cost of the connection, if it can. */
  public void proved(Identity caller) {
    freeCheck |= checking;
    paid = true;
    if (!refunded) {
      refunded = true;
      limiter.refund(channel, caller);
    }
  }

  /**
   * Charges for what was read from a stream, and pauses it while its subject is in debt. Use it
   * only on the channel's loop.
   *
   * @param pace sets whether the channel is read, by {@link #paused}
   * @return false if the channel is closed, and the messages must be ignored
   */
  public boolean spend(Identity caller, int messages, int bytes, Runnable pace) {
    long heldUpNanos = heldUpNanos();
    int unitsOfBytes = Math.max(0, unpaidBytes + bytes) / UNIT_BYTES;
    int units = messages + unitsOfBytes;
    unpaidBytes += bytes - unitsOfBytes * UNIT_BYTES;
    if (units == 0 || Role.SERVICE.isHeldBy(caller) || !channel.isOpen()) {
      return channel.isOpen();
    }
    int bucket = bucketOf(caller);
    long debtNanos = limiter.subjects.debtNanos(bucket);
    backlogUnits = heldUpNanos == 0 ? 0 : backlogUnits;
    if (Math.max(debtNanos, limiter.subjects.debtNanosOf(backlogUnits)) > MOST_DEBT_NANOS) {
      limiter.report(Limit.SUBJECT_CALLS, nameOf(caller));
      Sockets.reset(channel);
      return false;
    }
    limiter.subjects.chargeAsOf(heldUpNanos, bucket, units);
    backlogUnits += units;
    if (debtNanos > 0 && !paused) {
      limiter.report(Limit.SUBJECT_CALLS, nameOf(caller));
      pauseWhileInDebt(bucket, pace);
    }
    return true;
  }

  /**
   * Whether a message is within its subject's bound for upkeep. If not, it counts as a call. Its
   * bytes are still to be {@linkplain #spend spent}.
   */
  public boolean isUpkeep(Identity caller, ClientUpkeep kind, int bytes) {
    boolean within = limiter.takeUpkeep(kind, caller);
    unpaidBytes -= within ? Math.min(bytes, UPKEEP_BYTES) : 0;
    return within;
  }

  /** The same, for a message that was spent as a call before it could be read. */
  public void refundUpkeep(Identity caller, ClientUpkeep kind, int bytes) {
    if (!Role.SERVICE.isHeldBy(caller) && isUpkeep(caller, kind, bytes)) {
      limiter.subjects.chargeAsOf(heldUpNanos(), bucketOf(caller), -1);
      backlogUnits--;
    }
  }

  public boolean paused() {
    return paused;
  }

  /**
   * For how long what is read now may have waited, as through a pause of this node or its network.
   * It is charged as of then, or a player within his rate would be left in debt.
   */
  private long heldUpNanos() {
    long nowNanos = System.nanoTime();
    if (nowNanos - readAtNanos > BACKLOG_NANOS) {
      silentFromNanos = readAtNanos;
      backlogUntilNanos = nowNanos + BACKLOG_NANOS;
      backlogUnits = 0;
    }
    readAtNanos = nowNanos;
    return nowNanos - backlogUntilNanos < 0
        ? Math.min(MOST_DEBT_NANOS, nowNanos - silentFromNanos)
        : 0;
  }

  private void pauseWhileInDebt(int bucket, Runnable pace) {
    long debtNanos = limiter.subjects.debtNanos(bucket);
    paused = debtNanos > 0 && channel.isOpen();
    pace.run();
    if (paused) {
      channel
          .eventLoop()
          .schedule(
              () -> pauseWhileInDebt(bucket, pace),
              Math.max(debtNanos, LEAST_PAUSE_NANOS),
              TimeUnit.NANOSECONDS);
    }
  }

  private int bucketOf(Identity caller) {
    return limiter.subjects.bucketOf(caller.subject());
  }

  private static String nameOf(Identity caller) {
    return "subject " + caller.subject();
  }
}
