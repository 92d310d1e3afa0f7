package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Location;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.link.ShardMessage.Subscribe;
import dev.tern.core.port.Peer;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.CommitPipeline;
import dev.tern.core.shard.Shard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A copy's standing with its sequencer. Both sides keep it durably, so pushes go on through
 * failovers with no traffic, and a copy loaded from the store can serve at once.
 *
 * <p>After an outage, or a failover at which it was owed one, some may have been missed. The copy
 * is then in doubt, and says that it is stale. When it is next called it asks again under a higher
 * number, and the push that bears that number ends the doubt.
 */
final class Subscription {
  /** How long a cold copy's callers wait for the sequencer before they get the cached prefix. */
  private static final int COLD_WAIT_MS = 900;

  /** How long the region's own shard has to find the sequencer, before a copy may ask them all. */
  private static final int OWN_SEARCH_MS = 300;

  /** How long a sequencer that is well may hold news back, or take to repeat what was lost. */
  private static final int NEWS_HELD_MS = 1000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final int GAP_REPORT_EVERY_MS = 300;

  private static final long NOT_BEHIND = -1;

  private final Shard shard;
  private final ActorId id;
  private final long activatedAtMs;
  private final Backoff retry = new Backoff();
  private Location sequencer = Location.UNKNOWN;

  /** 0 while the copy does not follow the sequencer. */
  private long number;

  /**
   * Whether a push has come under this subscription, so that the cache is known to be kept current.
   */
  private boolean current;

  /** When the cache was last seen to be current, or 0. It outlives restarts, so it is wall time. */
  private long currentAtWallS;

  /** Whether the first push has come, and callers cannot be shown it yet. */
  private boolean settling;

  /** The last ticket at which a push for this copy may have been dropped or held up. */
  private long missedPush;

  /** Whether the copy is asking in order to end its doubt, and whether callers wait for that. */
  private boolean renewing;

  private boolean mayHaveGoneBack;
  private boolean served;

  /** From the push that ends a doubt until it is shown, when what is shown was last current. */
  private long shownCurrentAtWallS = NOT_BEHIND;

  /** Whether the region's own shard has said that it neither has the sequencer nor knows where. */
  private boolean notHere;

  private long glancesAtMs = NEVER;
  private long askedUnder;
  private long waitsUntilMs;
  private @Nullable Peer askedHost;
  private long nextGapReportMs = Long.MIN_VALUE;

  Subscription(Shard shard, ActorId id) {
    this.shard = shard;
    this.id = id;
    this.activatedAtMs = shard.host().loop().millis();
  }

  void restore(CopyHeader header) {
    sequencer = header.sequencer();
    number = header.subscription();
    current = number != 0;
    currentAtWallS = header.currentAtWallS();
    // Pushes may have waited all this while for the store.
    boolean loadedLate = shard.host().loop().millis() - activatedAtMs >= Cluster.OUTAGE_MS;
    missedPush = loadedLate ? shard.nextTicket() : shard.missedPushes().lastDroppedPush();
  }

  long activatedAtMs() {
    return activatedAtMs;
  }

  long number() {
    return number;
  }

  boolean current() {
    return current;
  }

  boolean awaited() {
    return number != 0 && (!current || renewing);
  }

  Location sequencer() {
    return sequencer;
  }

  /** Returns whether the hint was news. */
  boolean learn(Location location) {
    notHere |= location.region() == 0;
    boolean news =
        location.generation() > sequencer.generation() || (!current && location.rivals(sequencer));
    if (news && current && receivedStaleMs() > 0) {
      // The link to its new region may never have been down, and says nothing of what was missed.
      missedPush = shard.nextTicket();
    }
    sequencer = news ? location : sequencer;
    return news;
  }

  /** Begins to follow, unless the copy already does. */
  void begin(long version) {
    if (number == 0) {
      number = shard.nextTicket();
      // An earlier host, or its stand-in, may have shown a state that it never saved.
      mayHaveGoneBack =
          shard.epoch() > 1 && !shard.missedPushes().owed().none(id) && mayBeUnsaved();
      beginAsking(version);
    }
  }

  /** Asks whether anything was missed, if that is in doubt and the sequencer can be asked. */
  void renewIfInDoubt(long version) {
    if (current && !renewing && inDoubt() && reachable()) {
      renewing = true;
      // An earlier host may have shown a state that it had not saved.
      mayHaveGoneBack =
          number < shard.ticketBeforeEpoch()
              && mayHaveBeenOwed()
              && shard.host().cluster().heardFrom(region());
      beginAsking(version);
    }
  }

  private void beginAsking(long version) {
    long nowMs = shard.host().loop().millis();
    waitsUntilMs = nowMs + COLD_WAIT_MS;
    retry.restart(nowMs);
    ask(version);
  }

  /** Whether the copy must hear from its sequencer, and has no idea where that is. */
  boolean sought() {
    return mayHaveGoneBack && sequencer.region() == 0;
  }

  /** Gives a sequencer that has only just been found its full time. */
  void waitAfresh() {
    waitsUntilMs = shard.host().loop().millis() + COLD_WAIT_MS;
  }

  /** A call had better time out than be shown less than an earlier host showed. */
  void waitAtMostUntil(long untilMs) {
    if (!mayHaveGoneBack || !mayBeUnsaved()) {
      waitsUntilMs = Math.min(waitsUntilMs, untilMs);
    }
  }

  private boolean mayBeUnsaved() {
    return shard.missedPushes().unsaved().mayInclude(id);
  }

  /** Whether the region's last view may be an earlier host's, and beyond what the store had. */
  boolean mayFollowUnsavedView() {
    return !served && mayBeUnsaved();
  }

  /** Notes that a call is let through, so the region's view is now this copy's. */
  void served() {
    if (!served) {
      served = true;
      shard.missedPushes().unsaved().settle(id);
    }
  }

  /** Stops asking. A subscription that stands is kept. */
  void giveUp() {
    if (current) {
      renewing = false;
      mayHaveGoneBack = false;
    } else {
      end();
    }
  }

  void end() {
    renewing = false;
    mayHaveGoneBack = false;
    currentAtWallS = currentAtWallS();
    number = 0;
    current = false;
  }

  /** Notes a push that was applied in full, and returns whether that changed the subscription. */
  boolean confirm(long pushedUnder) {
    boolean changed = pushedUnder > number || (pushedUnder == number && !current);
    if (changed) {
      if (!catchingUp()) {
        shownCurrentAtWallS = currentAtWallS;
      }
      settling |= !current;
      number = pushedUnder;
      current = true;
      renewing &= inDoubt();
    }
    currentAtWallS = currentAtWallS();
    return changed;
  }

  /** Whether the push that ended a doubt has yet to be shown. */
  boolean catchingUp() {
    return shownCurrentAtWallS != NOT_BEHIND;
  }

  void caughtUp() {
    shownCurrentAtWallS = NOT_BEHIND;
    if (mayHaveGoneBack && !renewing) {
      mayHaveGoneBack = false;
      shard.missedPushes().unsaved().settle(id);
    }
  }

  /** Whether what has been pushed may have been shown already, by an earlier host. */
  boolean mayHaveGoneBack() {
    return mayHaveGoneBack;
  }

  boolean settling() {
    return settling;
  }

  void settled() {
    settling = false;
  }

  /**
   * Whether callers should still wait for the sequencer's first word, or for that to be saved. A
   * copy that has only the empty actor to show may keep them until they are refused.
   */
  boolean worthWaiting() {
    if (!current && currentAtWallS == 0 && FirstPushWait.underWay(shard, sequencer.region())) {
      return true;
    }
    return (settling || ((!current || mayHaveGoneBack) && mayAnswer()))
        && shard.host().loop().millis() < waitsUntilMs;
  }

  private boolean mayAnswer() {
    return sequencer.region() == 0
        ? !notHere || !shard.host().links().cutOff(shard.number())
        : reachable();
  }

  /** At most for how long what the copy shows has been missing confirmed updates. */
  long staleMs() {
    return catchingUp() ? sinceMs(shownCurrentAtWallS) : receivedStaleMs();
  }

  /**
   * Unless the copy was current when this host saw the silence begin, that is ever since the cache
   * was last known to be current.
   */
  private long receivedStaleMs() {
    return current && !inDoubt() && shard.host().cluster().heardFrom(region())
        ? lateNewsMs()
        : sinceMs(currentAtWallS);
  }

  private long lateNewsMs() {
    long outageMs = shard.host().links().outageMs(region(), shard.number());
    long ageMs = newsAgeMs();
    return outageMs == 0 && ageMs < Cluster.LATE_NEWS_MS
        ? 0
        : Math.max(outageMs, ageMs) + NEWS_HELD_MS;
  }

  private long newsAgeMs() {
    return shard.host().cluster().newsAgeMs(region(), shard.number());
  }

  /** How long ago news that comes now may have been confirmed, though all is well. */
  long underWayMs() {
    return newsAgeMs() + NEWS_HELD_MS;
  }

  private long sinceMs(long wallS) {
    return Math.max(1, shard.host().regionClock().nowMs() - 1000 * wallS);
  }

  private boolean inDoubt() {
    long lapse = lastLapse();
    return number < lapse && (lapse > shard.ticketBeforeEpoch() || mayHaveBeenOwed());
  }

  /** Whether a push may have been due as the epoch began. A restore may have forgotten the copy. */
  private boolean mayHaveBeenOwed() {
    return sequencer.era() < shard.host().cluster().topology().era()
        || !shard.missedPushes().owed().none(id);
  }

  private long lastLapse() {
    long lapse = Math.max(missedPush, shard.missedPushes().lastOutage(region()));
    int left = sequencer.region();
    return left == 0 || left == region()
        ? lapse
        : Math.max(lapse, shard.missedPushes().lastOutage(left));
  }

  long currentAtWallS() {
    return receivedStaleMs() == 0
        ? (shard.host().regionClock().nowMs() - underWayMs()) / 1000
        : currentAtWallS;
  }

  void pursue(long nowMs, long version) {
    if (nowMs >= glancesAtMs && (sought() || searchHeldUp())) {
      glancesAtMs = NEVER;
      SequencerReadClient.sendToAll(shard, id, version);
    }
    if (!reachable()) {
      retry.expedite();
    } else if (awaited() && (retry.fire(nowMs) || !Objects.equals(askedHost, host()))) {
      ask(version);
    }
  }

  /** The region's own shard says where the sequencer is only once its store has answered. */
  private boolean searchHeldUp() {
    return awaited()
        && sequencer.region() == 0
        && (shard.pipeline().lagMs() > CommitPipeline.SLOW_MS || shard.storeTrouble() != null);
  }

  void reportGap(long version) {
    long nowMs = shard.host().loop().millis();
    if (nowMs >= nextGapReportMs) {
      nextGapReportMs = nowMs + GAP_REPORT_EVERY_MS;
      ask(version);
    }
  }

  void ask(long version) {
    askedHost = host();
    glancesAtMs = shard.host().loop().millis() + OWN_SEARCH_MS;
    askedUnder = Math.max(askedUnder, number);
    if (askedUnder < lastLapse()) {
      askedUnder = shard.nextTicket();
    }
    if (mayHaveGoneBack && mayBeUnsaved()) {
      shard.host().mirror().askAbroad(region(), id);
    }
    send(new Subscribe(id, askedUnder, version));
  }

  /** What was sent to an earlier host of the sequencer's shard may be lost. */
  private @Nullable Peer host() {
    return shard.host().cluster().owner(region(), shard.number());
  }

  boolean reachable() {
    return shard.reaches(region());
  }

  /** Whether the copy follows under a push's number and from its sequencer, and awaits nothing. */
  boolean isSteadyUnder(Push push) {
    return current
        && !renewing
        && !settling
        && !mayHaveGoneBack
        && !catchingUp()
        && number == push.subscription()
        && sequencer.equals(push.sequencer());
  }

  /** Returns whether the sequencer is in this shard, and has taken a batch of the open commit. */
  boolean offer(UpdateBatch batch) {
    return current
        && sequencer.region() == shard.host().cluster().region()
        && shard.offer(new Submit(id, number, 0, batch.bytes()));
  }

  boolean send(ShardMessage.ToSequencer message) {
    return reachable() && shard.send(region(), message);
  }

  /**
   * With no better idea, the region's own shard is asked. It finds the sequencer, or becomes it.
   */
  int region() {
    Cluster cluster = shard.host().cluster();
    return sequencer.region() == 0
        ? cluster.region()
        : cluster.topology().successor(sequencer.region());
  }
}
