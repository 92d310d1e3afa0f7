package dev.tern.store.raft.node;

import dev.tern.core.port.Peer;
import dev.tern.store.raft.wire.StoreMessage.Status;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongFunction;

/**
 * Those who have just asked a follower where its group is led. If it comes to lead, it answers them
 * again, so that their commits do not wait for their next round of asking.
 */
final class LeaderWaiters {
  /** One who has no leader asks at least this often. */
  private static final long REMEMBERED_MS = 300;

  private static final int MOST = 1024;

  /** When a question left, by the asker's clock, and when it came, by this node's. */
  private record Question(long askedAtMs, long cameAtMs) {}

  private final SequencedMap<Peer, Question> questions = new LinkedHashMap<>();

  void asked(Peer from, long askedAtMs, long nowMs) {
    questions.putLast(from, new Question(askedAtMs, nowMs));
    while (questions.size() > MOST
        || nowMs - questions.firstEntry().getValue().cameAtMs() > REMEMBERED_MS) {
      questions.pollFirstEntry();
    }
  }

  /**
   * @param status made from a time of asking, which is put forward by the wait here, since the
   *     asker takes the rest for a round trip
   */
  void answerAll(long nowMs, LongFunction<Status> status) {
    questions.forEach((to, it) -> to.send(status.apply(it.askedAtMs() + nowMs - it.cameAtMs())));
    questions.clear();
  }
}
