package dev.tern.store.raft.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Result;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupClientTest {
  private final ScriptedGroup group = new ScriptedGroup();
  private final List<String> answers = new ArrayList<>();

  @BeforeEach
  void findTheLeaderFromOneSeed() {
    propose();
    assertThat(after(10)).containsExactly("node 1");
  }

  @Test
  void waitsForASlowDiskWithoutAskingAgain() {
    group.syncMs = 6000;
    propose();

    assertThat(after(5999)).isEmpty();
    assertThat(after(1)).containsExactly("node 1");
    assertThat(group.requests).isEqualTo(2);
  }

  @Test
  void failsWhatIsPendingAtOnceWhenTheConnectionBreaks() {
    group.syncMs = 1000;
    propose();
    propose();

    group.kill(1);

    assertThat(after(0)).containsExactly("failed", "failed");
  }

  @Test
  void failsOnlyWhatWentOnAConnectionThatWasReplacedThoughTheLeaderAnswersProbes() {
    group.silent.add(1);
    propose();
    assertThat(after(100)).isEmpty();
    long replacedAtMs = group.millis();
    group.silent.clear();
    group.syncMs = 3000;
    assertThat(after(1)).isEmpty();
    propose();
    assertThat(after(2000)).isEmpty();

    group.lostThroughMs = replacedAtMs;

    assertThat(after(100)).containsExactly("failed");
    assertThat(after(900)).containsExactly("node 1");
  }

  @Test
  void givesUpOnASilentLeaderAndHoldsRetriesForTheNext() {
    group.silent.add(1);
    propose();
    assertThat(after(400)).containsExactly("failed");

    propose();
    assertThat(after(300)).isEmpty();
    group.leader = 2;
    group.term = 2;

    assertThat(after(60)).containsExactly("node 2");
  }

  @Test
  void allowsALargeRequestTimeToArrive() {
    group.syncMs = 600;
    group.client.request(Action.PROPOSE, new byte[16 << 20], Input::readByte, this::note);
    group.silent.add(1);

    assertThat(after(600)).containsExactly("node 1");
  }

  @Test
  void followsAHandover() {
    group.leader = 2;
    group.term = 2;
    propose();
    assertThat(after(1)).containsExactly("failed");

    propose();

    assertThat(after(60)).containsExactly("node 2");
  }

  @Test
  void packsATurnsReadsForItsOwnProcess() {
    for (int i = 0; i < 60; i++) {
      read();
    }

    assertThat(after(1)).hasSize(60).containsOnly("node 0");
    assertThat(group.readMessages).isEqualTo(1);
  }

  @Test
  void readsFromTheLeaderWhenItsOwnReplicaIsBehindAndElsewhereWhenItIsSilent() {
    group.behind.add(0);
    read();
    assertThat(after(2)).containsExactly("node 1");

    group.silent.add(0);
    read();
    assertThat(after(410)).hasSize(1).doesNotContain("failed", "node 0");
  }

  @Test
  void failsInBoundedTimeWithNoReplicaAndThenFallsQuiet() {
    List.of(0, 1, 2).forEach(group::kill);
    propose();
    read();

    assertThat(after(1000)).isEmpty();
    assertThat(after(700)).containsExactly("failed", "failed");
    assertThat(group.quiet()).isTrue();
  }

  private void propose() {
    group.client.request(Action.PROPOSE, new byte[1], Input::readByte, this::note);
  }

  private void read() {
    group.client.ask(new byte[1], ReplicaReads.READ_WEIGHT, false, Input::readByte, this::note);
  }

  private void note(Result<Integer> result) {
    answers.add(result instanceof Result.Ok<Integer>(Integer node) ? "node " + node : "failed");
  }

  private List<String> after(long ms) {
    group.runMs(ms);
    List<String> heard = List.copyOf(answers);
    answers.clear();
    return heard;
  }
}
