package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;

/** Takes the pushes of a copy's sequencer, and acknowledges them once they are saved. */
final class PushReceiver {
  private final Shard shard;
  private final ActorId id;
  private final ConfirmedPrefix prefix;
  private final PushedState pushed;
  private final Journal journal;
  private final Subscription subscription;
  private final CopyCheckpointer saves;

  /** The subscription of the last push that has not yet been acknowledged, or 0. */
  private long owedAck;

  /** What had been received when the subscription last changed. */
  private long renewalSerial;

  private boolean watched;

  PushReceiver(
      Shard shard,
      ActorId id,
      ConfirmedPrefix prefix,
      PushedState pushed,
      Journal journal,
      Subscription subscription,
      CopyCheckpointer saves) {
    this.shard = shard;
    this.id = id;
    this.prefix = prefix;
    this.pushed = pushed;
    this.journal = journal;
    this.subscription = subscription;
    this.saves = saves;
  }

  /** {@code idle} says that no caller has used the copy for so long that it need not follow. */
  void take(Push push, boolean idle, boolean isWatched) {
    watched = isWatched;
    if (push.sequencer().era() < subscription.sequencer().era()) {
      return;
    }
    startOverIfRestored(push.sequencer());
    boolean moved = subscription.learn(push.sequencer());
    boolean unused = idle && journal.isEmpty();
    if (subscription.current() && unused) {
      shard.host().stats().add(HostStats.Event.UNSUBSCRIBED);
      subscription.end();
      saves.soon();
    }
    // A push from beyond the journal answers a successor. The acknowledgement then meets the fence.
    // A copy that does not follow takes it too, since an earlier host may have shown that state.
    if (push.version() >= prefix.version()
        && push.position() >= pushed.position()
        && push.position() <= journal.accepted()) {
      if (!advance(push)) {
        shard.host().stats().add(HostStats.Event.PUSH_GAP);
        return;
      }
      boolean renewed = subscription.number() != 0 && subscription.confirm(push.subscription());
      renewalSerial = renewed ? pushed.serial() : renewalSerial;
      if (renewed || moved) {
        saves.soon();
      }
    }
    if (moved) {
      journal.sequencerMoved();
    }
    owedAck = Math.max(owedAck, push.subscription());
    if (saves.clean()) {
      acknowledge();
    }
  }

  /** See {@link Copy#takeAtOnce}. */
  boolean takeAtOnce(Push push) {
    if (!subscription.isSteadyUnder(push) || !saves.idle() || !pushed.takeUnconfirmed(push)) {
      return false;
    }
    saves.now();
    return pushed.decided() == push.position();
  }

  /** A sequencer that was restored has gone back in time, so the prefix is not one of its order. */
  void startOverIfRestored(Location location) {
    if (location.era() <= subscription.sequencer().era()) {
      return;
    }
    boolean used = prefix.version() > 0 || subscription.current();
    pushed.forget();
    if (used) {
      boolean following = subscription.number() != 0;
      subscription.end();
      subscription.learn(location);
      if (following) {
        subscription.begin(0);
      }
      journal.rewind();
      saves.now();
    }
  }

  /**
   * Ends a copy's wait once the push that it awaits is shown, and shows it once the wait is over.
   */
  void settle() {
    if (subscription.settling() && (pushed.allShown() || !subscription.worthWaiting())) {
      pushed.showUnsaved();
      subscription.settled();
    }
    if (subscription.mayHaveGoneBack() && !subscription.worthWaiting()) {
      pushed.showUnsaved();
    }
    if (subscription.catchingUp() && pushed.shows(renewalSerial)) {
      subscription.caughtUp();
    }
  }

  /** Takes a push's state and verdicts, both or neither. */
  private boolean advance(Push push) {
    pushed.addVerdicts(push.verdicts());
    if (!pushed.leadsTo(push)) {
      subscription.reportGap(prefix.version());
      return false;
    }
    if (!pushed.take(push)) {
      shard.host().stats().add(HostStats.Event.CHECKSUM_MISMATCH);
      subscription.reportGap(Step.NO_BASE);
      return false;
    }
    return true;
  }

  /** Tells the sequencer what is saved, once it is. */
  void acknowledge() {
    if (owedAck != 0) {
      Cached ack =
          new Cached(
              id, owedAck, prefix.version(), pushed.decided(), subscription.number() != 0, watched);
      owedAck = 0;
      shard.afterCommit(() -> subscription.send(ack));
    }
  }
}
