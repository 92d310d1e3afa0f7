package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftRpcClientTest {
  private static final AppendEntriesResponse REFUSAL =
      AppendEntriesResponse.newBuilder().setTerm(4).setSuccess(false).setLastLogIndex(70).build();

  @Test
  void aRefusedHeartbeatThatNamedNoEntryKeepsItsTermAndStartsNoProbe() {
    assertThat(passedOn(0)).isEqualTo(REFUSAL.toBuilder().clearLastLogIndex().build());
  }

  @Test
  void anyOtherRefusalSaysWhereTheLogEnds() {
    assertThat(passedOn(90)).isEqualTo(REFUSAL);
  }

  private static Object passedOn(long prevIndex) {
    List<Object> results = new ArrayList<>();
    AppendEntriesRequest heartbeat =
        AppendEntriesRequest.newBuilder().setPrevLogIndex(prevIndex).buildPartial();
    RaftRpcClient.withoutProbe(heartbeat, (result, _) -> results.add(result))
        .complete(REFUSAL, null);
    return results.getFirst();
  }
}
