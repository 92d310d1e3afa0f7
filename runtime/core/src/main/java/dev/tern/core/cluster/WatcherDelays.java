package dev.tern.core.cluster;

import dev.tern.core.port.Loop;

/**
 * Whether watchers may be on their way to this host, and held up by a gateway or a host that is
 * behind. A shard's new owner may never have heard from that one, so heartbeats carry the word
 * through the region, and pings to the others.
 */
public final class WatcherDelays {
  /** Longer than any client waits between two tries to reach a node. */
  public static final int COMEBACK_MS = 7000;

  /**
   * For how long watchers are waited for of whom nothing at all is known, so that one node that
   * stays slow does not keep those present who went with another.
   */
  public static final long LONGEST_WAIT_MS = 120_000;

  private final Loop loop;
  private final ListeningClock listening;
  private long hereUntilMs;

  /** It is not passed on, or two regions would keep each other's word fresh for ever. */
  private long abroadUntilMs;

  public WatcherDelays(Loop loop) {
    this.loop = loop;
    this.listening = new ListeningClock(loop);
    this.hereUntilMs = loop.millis();
    this.abroadUntilMs = hereUntilMs;
  }

  /** This host's own. */
  public ListeningClock listening() {
    return listening;
  }

  /** Says that some watchers of this region are being held up just now. */
  public void note() {
    heardHere(COMEBACK_MS);
  }

  /** For how much longer nobody may be given up, because this host has been behind. */
  public long ownWaitMs() {
    return Math.max(0, COMEBACK_MS - listening.unbrokenMs());
  }

  /** The same for those of whom nothing is known, because any host or gateway has been. */
  public long waitMs() {
    return Math.max(regionWaitMs(), abroadUntilMs - loop.millis());
  }

  int regionWaitMs() {
    return (int) Math.max(ownWaitMs(), hereUntilMs - loop.millis());
  }

  void heardHere(int waitMs) {
    hereUntilMs = later(hereUntilMs, waitMs);
  }

  void heardAbroad(int waitMs) {
    abroadUntilMs = later(abroadUntilMs, waitMs);
  }

  private long later(long untilMs, int waitMs) {
    return waitMs <= 0 ? untilMs : Math.max(untilMs, loop.millis() + Math.min(waitMs, COMEBACK_MS));
  }
}
