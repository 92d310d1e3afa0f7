package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A follower that answers heartbeats, but takes no entries while 375 kB of log are written. */
@Execution(ExecutionMode.CONCURRENT)
class SlowFollowerTest {
  @TempDir Path root;

  @Test
  void catchesUpFromALogThatIsUnderTwiceTheData() {
    assertThat(snapshotsFetchedWithDataOf(300_000)).isZero();
  }

  @Test
  void isSentASnapshotOnceTheLogIsLongerThanThat() {
    assertThat(snapshotsFetchedWithDataOf(50_000)).isPositive();
  }

  private int snapshotsFetchedWithDataOf(long dataBytes) {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = settings -> settings.wideArea().withSnapshotLogBytes(64 << 10);
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      group.assertNothingLost(group.nodes);
      leader.ledger.sizeBytes = dataBytes;
      group.arrives = (to, message) -> to != follower || !carriesEntries(message);
      for (int round = 0; round < 5; round++) {
        group.write(600);
        Await.ms(300);
      }
      group.arrives = (_, _) -> true;
      group.assertNothingLost(group.nodes);
      return follower.ledger.loads();
    }
  }

  private static boolean carriesEntries(RaftEnvelope message) {
    return message.kind() == RaftEnvelope.Kind.APPEND
        && LocalGroup.appendIn(message).getEntriesCount() > 0;
  }
}
