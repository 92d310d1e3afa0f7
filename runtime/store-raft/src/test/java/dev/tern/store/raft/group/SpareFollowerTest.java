package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import dev.tern.core.port.Address;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpareFollowerTest {
  private static final Address QUICK = new Address("home", "host", 1, 1000);
  private static final Address SLOW = new Address("home", "host", 2, 1000);
  private static final int BEAT_MS = 8;

  private record Sent(Address to, AppendEntriesRequest append, InvokeCallback callback) {}

  private final World world = new World(1);
  private final List<Sent> sent = new ArrayList<>();
  private final List<Long> answered = new ArrayList<>();
  private final SpareFollower spare =
      new SpareFollower(
          new SimProcess(world, "home", "a", SimProcess.Role.NODE).newLoop(),
          (to, append, callback) -> sent.add(new Sent(to, append, callback)));
  private long lastIndex = 1;

  @BeforeEach
  void hearTheQuickerOne() {
    spare.answered(QUICK, 1, 1);
    spare.answered(SLOW, 1, 1);
  }

  @Test
  void fiveRoundsLeaveAsOneWhoseAnswerStandsForEach() {
    promptRounds(5);

    assertThat(dataTo(QUICK)).containsExactly("2", "3", "4", "5", "6");
    assertThat(dataTo(SLOW)).containsExactly("23456");
    AppendEntriesRequest whole = sent.getLast().append();
    assertThat(whole.getPrevLogIndex()).isOne();
    assertThat(whole.getEntriesCount()).isEqualTo(5);
    assertThat(whole.getCommittedIndex()).isEqualTo(5);
    assertThat(answered).isEmpty();
    sent.getLast().callback().complete("done", null);
    assertThat(answered).containsExactly(2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void aLateRoundCallsOnTheSpareWhichMayThenTakeOver() {
    promptRounds(1);
    round(true);
    world.runForMs(5);
    assertThat(dataTo(SLOW)).containsExactly("23");

    spare.answered(SLOW, 1, lastIndex);
    sent.clear();
    round(true);
    assertThat(sent).extracting(Sent::to).containsExactly(SLOW);
  }

  @Test
  void aHurriedRoundGoesToBoth() {
    promptRounds(2);
    round(false);
    assertThat(dataTo(SLOW)).containsExactly("23", "4");
  }

  @Test
  void aHeartbeatOvertakesNothing() {
    promptRounds(2);
    submit(SLOW, append(1, 2).toBuilder().clearEntries().clearData().build());
    assertThat(dataTo(SLOW)).containsExactly("23", "");
  }

  @Test
  void anAppendThatIsRepeatedOrOfALaterTermJoinsNone() {
    promptRounds(2);
    submit(SLOW, append(1, 2));
    submit(SLOW, append(2, 3));
    spare.release();
    assertThat(dataTo(SLOW)).containsExactly("23", "2", "3");
  }

  @Test
  void holdingPausesWhileManyRoundsAreLate() {
    for (int i = 0; i < 30; i++) {
      round(true);
      world.runForMs(BEAT_MS);
    }
    sent.clear();
    promptRounds(5);
    assertThat(dataTo(SLOW)).hasSize(5);

    world.runForMs(2000);
    sent.clear();
    promptRounds(5);
    assertThat(dataTo(SLOW)).hasSize(1);
  }

  private void promptRounds(int count) {
    for (int i = 0; i < count; i++) {
      round(true);
      spare.answered(QUICK, 1, lastIndex);
      spare.settled();
      world.runForMs(BEAT_MS);
    }
  }

  private void round(boolean unhurried) {
    spare.roundBegins(unhurried);
    lastIndex++;
    submit(QUICK, append(1, lastIndex));
    submit(SLOW, append(1, lastIndex));
  }

  private void submit(Address to, AppendEntriesRequest append) {
    spare.submit(to, append, (_, _) -> answered.add(append.getPrevLogIndex() + 1));
  }

  private List<String> dataTo(Address follower) {
    return sent.stream()
        .filter(it -> it.to().equals(follower))
        .map(it -> it.append().getData().toStringUtf8())
        .toList();
  }

  private static AppendEntriesRequest append(long term, long index) {
    ByteString data = ByteString.copyFromUtf8(Long.toString(index));
    return AppendEntriesRequest.newBuilder()
        .setGroupId("group")
        .setServerId("leader")
        .setPeerId("follower")
        .setTerm(term)
        .setPrevLogTerm(1)
        .setPrevLogIndex(index - 1)
        .setCommittedIndex(index - 1)
        .addEntries(
            EntryMeta.newBuilder()
                .setTerm(term)
                .setType(EntryType.ENTRY_TYPE_DATA)
                .setDataLen(data.size()))
        .setData(data)
        .build();
  }
}
