package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The east has confirmed a backlog, whose client hears nothing. Most results are only in the pages
 * that the sequencer sent ahead.
 */
final class KeptResultsTest {
  private static final ActorId LOBBY = ActorId.of(MultiProbeType.INSTANCE.id(), "lobby");
  private static final int UPDATES = 150;

  /** With small pages, a few updates take the path that only thousands take on a real node. */
  private static final HostThresholds SMALL_PAGES =
      new HostThresholds(4 << 20, 4, 60 << 10, 512, 128 << 10);

  private Drill drill = new Drill(1, "tern", 0, SMALL_PAGES, "south", "west", "east");
  private final List<String> receipts = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void theyOutliveAPowerCutInWhichTheSequencerStaysOutOfReach() {
    confirmBacklog();
    drill.silence("west", "east");
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("east").nodes().forEach(SimNode::start);
    drill.world.runForMs(4000);
    assertEachHasItsResult("east");

    drill.world.runForMs(20_000);
    assertThat(outboxEntries()).isZero();
    assertEachHasItsResult("east");
  }

  @Test
  void theyGoToTheHeirOfARegionThatLeaves() {
    confirmBacklog();
    drill.region("east").nodes().getFirst().requestLeave("south");
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Standing.LEFT), 60_000)).isTrue();
    drill.region("east").destroy();
    drill.world.runForMs(3000);

    assertEachHasItsResult("south");
  }

  @Test
  void theyOutliveAPromotion() {
    drill.turnStandbysOn();
    confirmBacklog();
    drill.promote("east");

    assertEachHasItsResult("east");
  }

  @Test
  void andTheRestoreOfAWholeBackup() {
    confirmBacklog();
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill = new Drill(2, "tern-2", 3, "south", "west", "east");
    drill.restore("south", backup);

    assertEachHasItsResult("east");
  }

  @Test
  void theyGoToAnHeirThatIsTheSequencerThoughTheLeaverCrashes() {
    confirmBacklog();
    drill.region("east").nodes().getFirst().requestLeave("west");
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Standing.LEAVING), 9000))
        .isTrue();
    drill.region("east").nodes().forEach(SimNode::crash);
    drill.region("east").nodes().forEach(SimNode::start);
    assertThat(drill.world.runUntil(() -> drill.region("east").is(Standing.LEFT), 60_000)).isTrue();
    drill.region("east").destroy();
    drill.world.runForMs(3000);

    assertEachHasItsResult("west");
  }

  @Test
  void theyOutliveTheSequencersLeave() {
    confirmBacklog();
    drill.region("west").nodes().getFirst().requestLeave("east");
    assertThat(drill.world.runUntil(() -> drill.region("west").is(Standing.LEFT), 60_000)).isTrue();
    drill.region("west").destroy();

    assertEachHasItsResult("east");
  }

  @Test
  void andADeploy() {
    confirmBacklog();
    drill.deploy(MultiProbeType.INSTANCE);

    assertEachHasItsResult("east");
  }

  @Test
  void aRestoreOfTheirRegionAloneRepeatsNoUpdate() {
    confirmBacklog();
    BackupFolder backup = drill.backUpAtOnce(folder);
    drill.region("east").destroy();
    drill.declareLost("east");
    drill.restore("south", backup);
    drill.world.runForMs(20_000);

    assertThat(drill.confirm("west", MultiProbeRef.Requests.look("lobby")))
        .isEqualTo(LongStream.rangeClosed(0, UPDATES).boxed().toList());
  }

  private void confirmBacklog() {
    drill.confirm("west", MultiProbeRef.Requests.append("lobby", 0, 0));
    drill.confirm("east", MultiProbeRef.Requests.look("lobby"));
    var cut = drill.silence("east", "west");
    for (long tag = 1; tag <= UPDATES; tag++) {
      drill
          .client("east")
          .caller()
          .call(
              MultiProbeRef.Requests.append("lobby", tag, 0),
              answer -> {
                if (answer instanceof Answer.Tentative it) {
                  receipts.add(requireNonNull(it.receipt()).token());
                }
              });
      drill.world.runForMs(20);
    }
    drill.world.runForMs(500);
    assertThat(receipts).hasSize(UPDATES);
    var client = drill.client("east").process();
    drill.cluster.links().add((from, to) -> from == client || to == client);
    drill.cluster.links().remove(cut);
    drill.world.runUntil(() -> drill.cluster.count(HostStats.Event.RESULTS_KEPT) > 0, 30_000);
    drill.world.runForMs(2000);
    assertThat(drill.cluster.count(HostStats.Event.RESULTS_KEPT)).isGreaterThan(UPDATES / 2);
    assertThat(outboxEntries()).isPositive();
  }

  private int outboxEntries() {
    byte[] outbox = StoreKeys.outbox(StoreKeys.Role.COPY, LOBBY);
    return drill.region("east").store().keys(LOBBY.shard(), outbox).size();
  }

  private void assertEachHasItsResult(String region) {
    var asker = drill.region(region).connect(CallerSettings.defaults());
    drill.world.runForMs(500);
    for (int tag : List.of(1, UPDATES / 2, UPDATES)) {
      List<Answer> answers = new ArrayList<>();
      asker.caller().inquire(receipts.get(tag - 1), answers::add);
      assertThat(drill.world.runUntil(() -> !answers.isEmpty(), 30_000)).isTrue();
      assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
      byte[] result = ((Answer.Confirmed) answers.getLast()).result();
      assertThat(result).as("the result of update %d", tag).isNotNull();
      assertThat(MultiProbeType.APPEND.decode(result).log())
          .isEqualTo(LongStream.rangeClosed(0, tag).boxed().toList());
    }
  }
}
