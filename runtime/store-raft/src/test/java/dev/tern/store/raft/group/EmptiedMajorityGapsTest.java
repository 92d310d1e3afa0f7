package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.LocalGroup.Node;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks of three are empty. */
class EmptiedMajorityGapsTest {
  @TempDir Path root;

  /** The one damaged entry is in the snapshot too, so the survivor's disk still has everything. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAcceptedLossGivesUpNothingThatTheSurvivorCanSalvage(boolean saidWhenAsked)
      throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node survivor = damageOneAndEmptyTwo(group);

      group.nodes.forEach(Node::start);
      if (saidWhenAsked) {
        group.assertWaits("accept-loss");
      }
      survivor.tell(replica -> replica.acceptLoss(30_000));

      group.assertNothingLost(group.nodes);
    }
  }

  /** The first step bears fruit only after dozens of election timeouts. */
  @Test
  void anAcceptedLossWaitsForAVerySlowSalvage() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node survivor = damageOneAndEmptyTwo(group);
      AtomicInteger finds = new AtomicInteger();
      group.arrives =
          (_, message) ->
              message.kind() != RaftEnvelope.Kind.SALVAGED || finds.incrementAndGet() > 200;

      group.nodes.forEach(Node::start);
      survivor.tell(replica -> replica.acceptLoss(60_000));

      group.assertNothingLost(group.nodes);
      assertThat(finds).as("the salvage was waited for").hasValueGreaterThan(200);
    }
  }

  /** The note of what was committed lags by up to a second, so it still names what was given up. */
  @Test
  void aPowerCutJustAfterAnAcceptedLossNeedsNoOperator() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node survivor = group.start();
      group.write(20);
      group.assertNothingLost(group.nodes);
      group.cutPower();
      survivor.folder.flipBitIn(Ledger.entry(group.confirmed.get(5), 100));
      group.confirmed.subList(5, group.confirmed.size()).clear();
      for (Node other : group.others(survivor)) {
        other.folder.wipe();
      }
      Path note = survivor.folder.path().resolve("committed");
      byte[] lagging = Files.readAllBytes(note);
      group.nodes.forEach(Node::start);
      survivor.tell(replica -> replica.acceptLoss(30_000));
      group.nodes.forEach(Node::awaitCaughtUp);
      group.await(() -> group.nodes.stream().noneMatch(it -> CatchUpMarker.isIn(it.folder.path())));

      group.cutPower();
      Files.write(note, lagging);
      group.nodes.forEach(Node::start);

      group.assertNothingLost(group.nodes);
    }
  }

  /** Their processes have run since the founding, so they still take their disks for first ones. */
  @Test
  void foundersWhoseFoldersVanishUnderThemCountAsEmptied() throws IOException {
    try (LocalGroup group = new LocalGroup(root, 3)) {
      Node laggard = group.start();
      group.assertNothingLost(group.nodes);
      List<Node> two = group.others(laggard);
      group.isolate(laggard);
      group.write(20, two);

      two.forEach(group::isolate);
      for (Node node : two) {
        DurableFolders.delete(node.folder.path());
        node.tell(replica -> replica.reportCorrupt("its files are gone"));
      }
      Await.ms(3_000);
      for (Node node : two) {
        assertThat(node.replica.health().lastLogIndex()).isZero();
      }
      group.heal();

      group.assertWaits("came back empty");
    }
  }

  private static Node damageOneAndEmptyTwo(LocalGroup group) throws IOException {
    group.tuning = settings -> settings.withSnapshotLogBytes(128 << 10);
    Node survivor = group.start();
    Path snapshots = survivor.folder.path().resolve("snapshots");
    while (SnapshotManifest.newestIndex(snapshots) == 0) {
      group.write(1);
    }
    group.write(100);
    group.assertNothingLost(group.nodes);
    group.cutPower();
    // Entry 1 names the members, entry 2 is the cold start, and the numbers count from 0.
    survivor.folder.flipBitIn(Ledger.entry(SnapshotManifest.newestIndex(snapshots) - 3, 100));
    for (Node other : group.others(survivor)) {
      other.folder.wipe();
    }
    return survivor;
  }
}
