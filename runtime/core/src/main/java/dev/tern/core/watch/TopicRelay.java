package dev.tern.core.watch;

import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.call.WatchKey;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * A topic as a watcher of the same topic in the region that has its actor. So a change crosses to
 * each region once, and is evaluated once in the world.
 */
final class TopicRelay {
  final long id;
  final WatchKey question;
  private final StandingQuery topic;
  private final Shard shard;
  private int region;
  private @Nullable Peer host;

  /** The credit that it has used since it last gave any back. */
  private int used;

  TopicRelay(StandingQuery topic, WatchKey question, Shard shard) {
    this.id = shard.host().loop().random().nextLong();
    this.topic = topic;
    this.question = question;
    this.shard = shard;
  }

  int region() {
    return region;
  }

  long digest() {
    return topic.mark().digest();
  }

  /** Asks a region for all that follows the topic's value. */
  void follow(int home) {
    region = home;
    host = hostAbroad();
    ask(Await.WINDOW);
  }

  void take(Change change) {
    used += change.cost();
    if (topic.relayed(change) && used >= Await.WINDOW / 2) {
      ask(used);
    }
  }

  void followOwner() {
    if (hostAbroad() instanceof Peer now && !now.equals(host)) {
      host = now;
      doubt();
    }
  }

  /** Whatever went wrong there, a query of our own finds the actor or meets the same failure. */
  void doubt() {
    topic.outdate();
  }

  private void ask(int credit) {
    used = 0;
    Await await =
        new Await(id, question, topic.mark(), Audience.UNNAMED, 0, credit, LeasePlace.NONE);
    shard.send(region, new ShardMessage.Watching(question.actor(), await));
  }

  private @Nullable Peer hostAbroad() {
    return shard.host().cluster().owner(region, shard.number());
  }
}
