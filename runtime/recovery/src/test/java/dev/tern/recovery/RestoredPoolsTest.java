package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.economy.NoticeBoardType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A gateway in the east pools updates of a board in the west. At the backup, a hundred players have
 * their verdicts, a hundred more are queued in a cut, and a third hundred are yet to come. Then all
 * ask again, by their receipts and by their keys.
 */
final class RestoredPoolsTest {
  private static final int HUNDRED = 100;

  private record Sent(int tag, Request request, List<Answer> heard) {}

  private Drill drill = withBoards(new Drill(1, "tern", 0, "south", "west", "east"));
  private final List<Sent> sent = new ArrayList<>();

  @TempDir Path folder;

  RestoredPoolsTest() {
    drill.call("west", NoticeBoardRef.Requests.note("board", -1));
    drill.world.runForMs(2000);
  }

  @Test
  void aWholeRestoreAppliesThoseInTheBackupOnce() {
    BackupFolder backup = playAroundABackup();
    drill = withBoards(new Drill(2, "tern-2", 3, "south", "west", "east"));
    drill.restore("south", backup);

    // A key of the third hundred is applied, unless its receipt has been called lost first.
    assertThat(askAgain("east", List.of())).containsSequence(hundreds(0, 2));
  }

  @Test
  void aRestoreOfTheGatewaysRegionLosesNoneThatWasConfirmed() {
    restoreAlone("east", playAroundABackup());

    assertThat(askAgain("south", List.of())).isEqualTo(hundreds(0, 3));
  }

  @Test
  void oneOfTheSequencersRegionConfirmsNoneThatItUndid() {
    restoreAlone("west", playAroundABackup());

    assertThat(askAgain("east", hundreds(1, 3))).isEqualTo(hundreds(0, 1));
  }

  @Test
  void thoseThatWaitThroughItAreAppliedAfterIt() {
    play();
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill.region("west").destroy();
    play();
    restoreAlone("west", backup);

    assertThat(askAgain("east", List.of())).isEqualTo(hundreds(0, 2));
    assertThat(sent).allMatch(it -> it.heard().getLast() instanceof Answer.Confirmed);
  }

  @Test
  void aDeployThatRestartsOneNodeAfterAnotherAppliesEachOnce() {
    play();
    for (SimNode node : drill.cluster.nodes()) {
      node.stop();
      play();
      assertThat(drill.world.runUntil(() -> !node.process().alive(), 30_000)).isTrue();
      node.start();
      play();
    }

    assertThat(askAgain("east", List.of())).isEqualTo(hundreds(0, sent.size() / HUNDRED));
    assertThat(sent).allMatch(it -> it.heard().getLast() instanceof Answer.Confirmed);
  }

  private BackupFolder playAroundABackup() {
    play();
    SimLinks.Cut cut = drill.silence("east", "west");
    play();
    assertThat(sent.getLast().heard()).hasExactlyElementsOfTypes(Answer.Tentative.class);
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill.cluster.links().remove(cut);
    play();
    drill.world.runForMs(5000);
    assertThat(sent).allMatch(it -> it.heard().getLast() instanceof Answer.Confirmed);
    return backup;
  }

  private void play() {
    SimClient gateway = drill.client("east");
    long pooled = drill.cluster.count(HostStats.Event.UPDATE_POOLED);
    for (int i = 0; i < HUNDRED; i++) {
      int tag = sent.size();
      String key = gateway.keyOfPlayer(tag + 1L, 1).text();
      Request note = NoticeBoardRef.Requests.note("board", tag).withIdempotencyKey(key);
      sent.add(new Sent(tag, note, new ArrayList<>()));
      gateway.callFresh(note, gateway.caller().newStream(), sent.getLast().heard()::add);
      drill.world.runForMs(15);
    }
    drill.world.runForMs(1500);
    assertThat(drill.cluster.count(HostStats.Event.UPDATE_POOLED)).isGreaterThan(pooled);
  }

  private void restoreAlone(String region, BackupFolder backup) {
    drill.region(region).destroy();
    drill.declareLost(region);
    drill.restore("south", backup);
  }

  /**
   * Returns the players' tags on the board, having checked every answer against them. Only a
   * receipt may confirm what a restore undid, since it never changes its verdict.
   */
  private List<Integer> askAgain(String region, List<Integer> undone) {
    SimClient gateway = drill.region(region).connect(CallerSettings.defaults());
    drill.world.runForMs(10_000);
    Map<Integer, Answer> byReceipt = new TreeMap<>();
    Map<Integer, Answer> byKey = new TreeMap<>();
    for (Sent it : sent) {
      if (it.heard().getFirst() instanceof Answer.Tentative first) {
        String receipt = requireNonNull(first.receipt()).token();
        gateway.caller().follow(receipt, answer -> byReceipt.put(it.tag(), answer));
      }
      gateway.caller().call(it.request(), answer -> byKey.put(it.tag(), answer));
      drill.world.runForMs(5);
    }
    drill.world.runForMs(5000);
    Answer read =
        drill.call(region, NoticeBoardRef.Requests.tags("board").withView(View.LATEST)).getLast();
    List<Integer> tags =
        NoticeBoardType.TAGS.decode(requireNonNull(((Answer.Confirmed) read).result()));
    assertThat(tags).startsWith(-1).doesNotHaveDuplicates();
    assertThat(byKey).hasSameSizeAs(sent);
    byKey.forEach((tag, answer) -> assertAgrees(answer, tag, tags.contains(tag)));
    byReceipt.forEach(
        (tag, answer) -> assertAgrees(answer, tag, tags.contains(tag) || undone.contains(tag)));
    return tags.subList(1, tags.size());
  }

  private static void assertAgrees(Answer answer, int tag, boolean applied) {
    assertThat(answer)
        .as("update %d", tag)
        .isNotInstanceOfAny(
            Answer.Tentative.class, applied ? Answer.Rejected.class : Answer.Confirmed.class);
  }

  private static List<Integer> hundreds(int from, int to) {
    return IntStream.range(from * HUNDRED, to * HUNDRED).boxed().toList();
  }

  private static Drill withBoards(Drill drill) {
    drill.deploy(NoticeBoardType.INSTANCE);
    return drill;
  }
}
