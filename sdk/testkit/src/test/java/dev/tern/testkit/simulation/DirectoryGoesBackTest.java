package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimDirectory;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The directory of three regions starts cold, and its log may lack its last entries (G160). */
final class DirectoryGoesBackTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, new Tampering());
  private final SimDirectory directory = cluster.directory();
  private final List<Runnable> heldGrants = new ArrayList<>();
  private boolean holdsGrants;
  private boolean storesPositions = true;
  private int scansOfFirstShard;
  private final SimClient west = join("west");
  private final SimClient east = join("east");
  private final SimClient south = join("south");
  private final long beforeNanos = world.nanos();

  private final class Tampering implements Wiring {
    @Override
    public Directory directory(Directory real, Loop loop) {
      return new ForwardingDirectory(real) {
        @Override
        public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
          Consumer<Result<Claim>> hold =
              result -> heldGrants.add(() -> loop.execute(() -> done.accept(result)));
          super.claim(actor, region, holdsGrants ? hold : done);
        }
      };
    }

    @Override
    public Store store(Store real, Loop loop) {
      Store counted =
          new ForwardingStore(real) {
            @Override
            public void scan(
                Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
              super.scan(
                  mark,
                  from,
                  to,
                  maxBytes,
                  result -> {
                    if (mark.shard() == 0
                        && result instanceof Result.Ok<Page>(Page page)
                        && !page.entries().isEmpty()) {
                      scansOfFirstShard++;
                    }
                    done.accept(result);
                  });
            }
          };
      return new LosingWrites(
          counted, (key, _) -> !storesPositions && Arrays.equals(key, StoreKeys.claimPosition()));
    }
  }

  @Test
  void anActorWhoseClaimWasLostIsNotCreatedAgain() {
    assertThat(append(west, "ana", 1)).containsExactly(1L);
    once(west, MultiProbeRef.Requests.append("hall", 1, 0));
    world.runForMs(2000);
    directory.goBackTo(beforeNanos);

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
    assertThat(logIn(insist(east, MultiProbeRef.Requests.look("hall").withView(View.LATEST))))
        .containsExactly(1L);
  }

  @Test
  void norIfNothingIsLeftOfTheDirectoryAndAnotherRegionAsksAtOnce() {
    append(west, "ana", 1);
    Topology before = directory.topology();
    directory.loseAll();

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
    assertThat(append(south, "bo", 3)).containsExactly(3L);
    assertThat(directory.topology()).isEqualTo(before);
  }

  @Test
  void norIfItsShardIsOfAFormatThatStoredNoPosition() {
    storesPositions = false;
    append(west, "ana", 1);
    storesPositions = true;
    directory.goBackTo(beforeNanos);

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
  }

  @Test
  void norIfTheLogAlsoLosesTheNamesThatItWasGivenAgain() {
    append(west, "ana", 1);
    directory.goBackTo(beforeNanos);
    world.runForMs(1);
    long checkBeganNanos = world.nanos();
    awaitCheck();
    directory.goBackTo(checkBeganNanos);

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
  }

  @Test
  void aColdStartThatLosesNothingTakesAMomentAndReadsNoNames() {
    append(west, "ana", 1);
    directory.coldStart();

    assertThat(world.runUntil(() -> !directory.check().unfinished(), 3000)).isTrue();
    assertThat(cluster.count(HostStats.Event.NAME_REFILLED)).isZero();
  }

  @Test
  void aLargeShardOfMintedKeysIsNotReadAgainAtEachColdStart() {
    int type = SingleProbeType.INSTANCE.id();
    Stream.generate(west.caller()::mintKey)
        .filter(it -> ActorId.of(type, it).shard() == 0)
        .limit(4)
        .forEach(it -> insist(west, SingleProbeRef.Requests.append(it, 1, 40_000)));
    directory.coldStart();
    awaitCheck();
    assertThat(scansOfFirstShard).isGreaterThan(1);

    scansOfFirstShard = 0;
    directory.coldStart();
    awaitCheck();
    assertThat(scansOfFirstShard).isZero();
  }

  @Test
  void aRestartOfEverythingOnANewBuildNeedsNoOperator() {
    append(west, "ana", 1);
    cluster.nodes().forEach(SimNode::losePower);
    directory.coldStart();
    cluster.deploy(Simulation.PROBES, 7);
    cluster.nodes().forEach(SimNode::start);

    assertThat(world.runUntil(() -> !directory.check().unfinished(), 8000)).isTrue();
    assertThat(append(east, "bo", 1)).containsExactly(1L);
  }

  @Test
  void aGrantThatArrivesAfterTheCheckCreatesNothing() {
    claimUnheard(west, SingleProbeRef.Requests.look("ana").withMoveHere());
    directory.goBackTo(beforeNanos);
    assertThat(append(east, "ana", 1)).containsExactly(1L);
    heldGrants.forEach(Runnable::run);
    world.runForMs(1000);

    assertThat(append(west, "ana", 2)).containsExactly(1L, 2L);
  }

  @Test
  void aHintOfALostClaimLeadsToTheRegionThatHasTheNameNow() {
    claimUnheard(west, SingleProbeRef.Requests.look("ana").withMoveHere());
    assertThat(once(south, SingleProbeRef.Requests.look("ana")))
        .isNotInstanceOf(Answer.Confirmed.class);
    world.runForMs(11_000); // Until the caller has stopped asking.
    directory.goBackTo(beforeNanos);
    append(east, "ana", 1);
    heldGrants.forEach(Runnable::run);

    assertThat(append(south, "ana", 2)).containsExactly(1L, 2L);
  }

  @Test
  void aCopyThatFollowedSuchAHintFindsItsSequencer() {
    Request latest = MultiProbeRef.Requests.look("hall").withView(View.LATEST).withMoveHere();
    claimUnheard(west, latest);
    once(south, MultiProbeRef.Requests.look("hall"));
    directory.goBackTo(beforeNanos);
    insist(east, latest);
    heldGrants.forEach(Runnable::run);
    world.runForMs(3000);
    once(south, MultiProbeRef.Requests.append("hall", 1, 0));
    world.runForMs(3000);

    assertThat(logIn(insist(east, latest))).containsExactly(1L);
  }

  @Test
  void whileARegionIsAwayOnlyNewNamesWaitAndTheStatusSaysForWhom() {
    append(west, "ana", 1);
    world.runForMs(1000);
    SimLinks.Cut cut = coldStartWithout(south);

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
    assertThat(once(east, SingleProbeRef.Requests.look("bo")))
        .isNotInstanceOf(Answer.Confirmed.class);
    assertThat(nodeOf(east).ready()).isTrue();
    assertThat(nodeOf(east).status().directoryWait())
        .contains("waits for south to", "tern promote");

    cluster.links().remove(cut);
    assertThat(append(east, "bo", 1)).containsExactly(1L);
    awaitCheck();
    world.runForMs(2000);
    assertThat(nodeOf(east).status().directoryWait()).isEmpty();
  }

  @Test
  void noNameOfTheAbsentRegionIsGivenAwayHoweverLongItIsAway() {
    append(south, "ana", 1);
    SimLinks.Cut cut = coldStartWithout(south);
    directory.goBackTo(beforeNanos);
    world.runForMs(120_000);
    assertThat(once(east, SingleProbeRef.Requests.look("ana")))
        .isNotInstanceOf(Answer.Confirmed.class);

    cluster.links().remove(cut);
    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
  }

  @Test
  void theRestoreOfTheRegionEndsThatWaitAndAnActorThatHadLeftItStaysOne() {
    append(south, "ana", 1);
    insist(west, SingleProbeRef.Requests.append("ana", 2, 0).withMoveHere());
    // From here on the west has a position that the log will hold.
    directory.coldStart();
    awaitCheck();
    long keptNanos = world.nanos();
    String bo = keyInShardOf("ana");
    append(south, bo, 1);
    insist(west, SingleProbeRef.Requests.append(bo, 2, 0).withMoveHere());
    world.runForMs(1000);
    south.region().destroy();
    directory.goBackTo(keptNanos);
    world.runForMs(6000);

    propose(south.region().entry().orElseThrow().with(Standing.LOST, 0));
    assertThat(append(east, bo, 3)).containsExactly(1L, 2L, 3L);

    propose(south.region().entry().orElseThrow().with(Standing.RECOVERED, Topology.FIRST_REGION));
    assertThat(append(east, "cy", 1)).containsExactly(1L);
  }

  @Test
  void aLeaveThatWasLostIsPutBackWithTheLeaversNames() {
    append(west, keyInShardOf("ana"), 1);
    long keptNanos = world.nanos();
    append(south, "ana", 1);
    nodeOf(south).requestLeave("west");
    assertThat(world.runUntil(() -> south.region().is(Standing.LEFT), 60_000)).isTrue();
    world.runForMs(3000);
    south.region().destroy();
    Topology latest = directory.topology();
    directory.goBackTo(keptNanos);

    assertThat(append(east, "ana", 2)).containsExactly(1L, 2L);
    assertThat(directory.topology()).isEqualTo(latest);
  }

  @Test
  void aJoinThatWasLostIsPutBackBeforeAnotherRegionGetsItsIdOrItsNames() {
    SimClient north = join("north");
    append(north, "ana", 1);
    cluster.nodes().forEach(it -> it.process().pause(3000)); // So that the other asks first.
    directory.goBackTo(beforeNanos);
    SimClient later = join("later");

    assertThat(directory.topology().regions())
        .extracting(Topology.Region::name)
        .containsExactly("west", "east", "south", "north", "later");
    assertThat(append(later, "ana", 2)).containsExactly(1L, 2L);
  }

  private SimClient join(String name) {
    SimRegion region = cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    SimClient client = region.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    return client;
  }

  private void propose(Topology.Region changed) {
    directory
        .connect(nodeOf(west).process(), west.region().store())
        .propose(directory.topology().with(changed), _ -> {});
  }

  private SimLinks.Cut coldStartWithout(SimClient client) {
    String away = client.region().name();
    SimLinks.Cut cut = (from, to) -> from.region().equals(away) != to.region().equals(away);
    cluster.links().add(cut);
    directory.coldStart();
    world.runForMs(8000);
    return cut;
  }

  /** The directory grants the client's region the name, and the answer is held up. */
  private void claimUnheard(SimClient client, Request request) {
    holdsGrants = true;
    once(client, request);
    holdsGrants = false;
    assertThat(heldGrants).isNotEmpty();
  }

  private void awaitCheck() {
    assertThat(world.runUntil(() -> !directory.check().unfinished(), 10_000)).isTrue();
  }

  private static String keyInShardOf(String key) {
    int type = SingleProbeType.INSTANCE.id();
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> key + it)
        .filter(it -> ActorId.of(type, it).shard() == ActorId.of(type, key).shard())
        .findFirst()
        .orElseThrow();
  }

  private static SimNode nodeOf(SimClient client) {
    return client.region().nodes().getFirst();
  }

  private List<Long> append(SimClient client, String key, long tag) {
    insist(client, SingleProbeRef.Requests.look(key));
    return logIn(once(client, SingleProbeRef.Requests.append(key, tag, 0)));
  }

  private Answer insist(SimClient client, Request request) {
    for (int attempt = 1; attempt < 8; attempt++) {
      if (once(client, request) instanceof Answer.Confirmed confirmed) {
        return confirmed;
      }
      world.runForMs(500);
    }
    throw new AssertionError("never confirmed: " + once(client, request));
  }

  private Answer once(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }

  private static List<Long> logIn(Answer answer) {
    return Objects.requireNonNull(HistoryRecorder.sight(answer), answer::toString).log();
  }
}
