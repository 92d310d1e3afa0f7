package dev.tern.store.raft.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.StoreMessage.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderWaitersTest {
  private static final Address SELF = new Address("home", "host", 1, 1000);

  private final LeaderWaiters seekers = new LeaderWaiters();
  private final List<Long> answered = new ArrayList<>();

  @Test
  void eachRecentAskerIsAnsweredOnceAndTheWaitIsNotTakenForARoundTrip() {
    Peer host = newPeer();
    seekers.asked(newPeer(), 7, 0);
    seekers.asked(host, 50_000, 1000);
    seekers.asked(host, 50_040, 1040);

    answerAll(1050);
    answerAll(1060);

    assertThat(answered).containsExactly(50_050L);
  }

  private Peer newPeer() {
    return message -> answered.add(((Status) message).askedAtMs());
  }

  private void answerAll(long nowMs) {
    GroupView view = new GroupView(0, 2, SELF, List.of(SELF));
    seekers.answerAll(nowMs, askedAtMs -> new Status(SELF, view, true, true, askedAtMs, 1));
  }
}
