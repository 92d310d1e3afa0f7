package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.activation.RestingSave;
import dev.tern.core.link.ShardMessage.Cached;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.StoredState;

/**
 * The commonest push: news of other regions' updates, for a small copy that is at rest and in step.
 * It is saved and acknowledged with no {@link Copy}. One that is woken before that save is
 * confirmed starts from the state before, and takes the push as any other.
 */
public final class IdleCopyPush extends RestingSave<Copy> {
  private final Shard shard;
  private final Push push;
  private final Subscription subscription;
  private final boolean watched;

  private IdleCopyPush(
      Shard shard,
      ActorType<?> type,
      StoredState before,
      Push push,
      Subscription subscription,
      boolean watched) {
    super(type, push.actor(), before);
    this.shard = shard;
    this.push = push;
    this.subscription = subscription;
    this.watched = watched;
  }

  /** Returns false, having changed nothing, if the copy must be woken for this push. */
  public static boolean take(
      Activations<Copy> copies, ActorType<?> type, Push push, boolean watched) {
    Shard shard = copies.shard();
    ActorId id = push.actor();
    if (push.heavy()
        || !push.verdicts().isEmpty()
        || !(copies.imageToSaveAtRest(id) instanceof StoredState image)) {
      return false;
    }
    CopyHeader header = CopyHeader.readStanding(image.header());
    Subscription subscription = new Subscription(shard, id);
    subscription.restore(header);
    ConfirmedPrefix prefix = new ConfirmedPrefix(type, id, shard.host());
    prefix.restore(header.version(), image.state());
    if (!subscription.isSteadyUnder(push)
        || CopyUse.tooOldToFollow(shard, header.usedAtS())
        || push.version() <= header.version()
        || push.keys().omittedThrough() > header.version()
        || push.position() != header.position()
        || push.position() != header.statePosition()
        || !prefix.leadsTo(push)
        || !prefix.advance(push)
        || shard.staged().suits(prefix.state().length)) {
      return false;
    }
    copies.saveAtRest(
        new IdleCopyPush(shard, type, image, push, subscription, watched),
        CopyHeader.advance(
            image.header(), push.version(), subscription.currentAtWallS(), shard.host().scratch()),
        prefix.state(),
        prefix.takeChange(image.state()));
    shard.missedPushes().unsaved().saved(id, push.version());
    shard.host().stats().add(HostStats.Event.PUSH_SAVED_AT_REST);
    return true;
  }

  @Override
  protected void confirmed() {
    subscription.send(
        new Cached(
            push.actor(), push.subscription(), push.version(), push.position(), true, watched));
  }

  @Override
  protected void repeatAt(Copy copy) {
    shard.host().stats().add(HostStats.Event.PUSH_TAKEN_AGAIN);
    copy.receiveAgain(push, subscription.activatedAtMs(), watched);
  }
}
