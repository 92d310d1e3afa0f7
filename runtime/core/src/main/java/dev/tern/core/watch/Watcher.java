package dev.tern.core.watch;

import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import org.jspecify.annotations.Nullable;

/** One caller's watch of one question, or another region's, as its host knows it. */
abstract class Watcher {
  final long id;
  final WatchKey question;

  /** Null until its shard has taken it, and once it has ended. */
  @Nullable StandingQuery topic;

  /** The last value that it was sent. */
  WatchCursor seen = WatchCursor.START;

  /** What is left of its {@link Await#WINDOW}. */
  int credit;

  long askedMs;
  long heardAtMs;

  /** Null if it is another region's topic. */
  @Nullable Audience audience;

  Watcher(Await first) {
    this.id = first.watch();
    this.question = first.question();
  }

  abstract void send(Change change);

  /** Has whoever keeps it forget it, since its topic has. */
  abstract void dropped();

  /** Says that its topic has another watcher by its id. */
  void replaced() {
    topic = null;
    dropped();
  }

  /** Whether it stands for a client of this region who shows life. */
  boolean isPresent() {
    return false;
  }

  /** The last sign of life of its clients. */
  long aliveAtMs() {
    return Long.MIN_VALUE;
  }

  final void end(Change ending) {
    topic = null;
    send(ending);
    dropped();
  }

  /** Stops it without a word. */
  final void leave(long lastAliveAtMs) {
    if (topic != null) {
      topic.remove(this, lastAliveAtMs);
    }
    dropped();
  }
}
