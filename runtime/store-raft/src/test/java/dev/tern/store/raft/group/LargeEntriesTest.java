package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tern.store.raft.group.LocalGroup.Node;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeEntriesTest {
  private static final int ENTRY_BYTES = 2 << 20;

  @TempDir Path root;

  @Test
  void aLeaderHoldsFewOfThemForAFollowerThatDoesNotAnswer() {
    Set<Long> sentAfter = ConcurrentHashMap.newKeySet();
    try (LocalGroup group = new LocalGroup(root, 3)) {
      group.tuning = GroupSettings::wideArea;
      Node leader = group.start();
      Node follower = group.others(leader).getFirst();
      group.assertNothingLost(group.nodes);
      group.arrives =
          (to, message) -> {
            if (to != follower || message.kind() != RaftEnvelope.Kind.APPEND) {
              return true;
            }
            var append = Protobufs.parse(AppendEntriesRequest.parser(), message.body());
            if (append.getData().size() >= ENTRY_BYTES) {
              sentAfter.add(append.getPrevLogIndex());
            }
            return append.getEntriesCount() == 0;
          };
      for (int i = 0; i < 24; i++) {
        leader.propose(group.freshNumber(), ENTRY_BYTES).join();
      }
      group.arrives = (_, _) -> true;
      group.assertNothingLost(group.nodes);
    }
    assertThat(sentAfter).as("entries that were sent, of 24").hasSizeLessThanOrEqualTo(8);
  }
}
