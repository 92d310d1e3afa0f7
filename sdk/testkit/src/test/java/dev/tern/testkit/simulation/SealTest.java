package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What the shards of a leaving region must no longer do, between their seal and the leave's end.
 */
final class SealTest {
  /** While this is set, the directory does not take a region's word that it has left. */
  private boolean endHeld;

  private boolean endProposed;

  /** While this is set, the directory's replicas lag, and tell of this topology. */
  private @Nullable Topology staleTopology;

  /** While this is set, the commits of the west's first host never reach the store. */
  private boolean westCannotCommit;

  private int hostsStarted;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Directory directory(Directory directory, Loop loop) {
              return lagging(directory);
            }

            @Override
            public Store store(Store store, Loop loop) {
              return hostsStarted++ == 0 ? stalling(store) : store;
            }
          });

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHostThatHasNotHeardOfTheLeaveDoesNotCreateWhatTheHeirHas(boolean sealSaved) {
    String key = scenario.inWest.caller().mintKey();
    Topology beforeTheLeave = scenario.cluster.directory().topology();
    SimNode node = scenario.west.nodes().getFirst();
    List<Long> confirmed = new ArrayList<>();
    westCannotCommit = !sealSaved;
    node.requestLeave("east");
    assertThat(
            scenario.world.runUntil(() -> !node.status().topology().equals(beforeTheLeave), 2000))
        .isTrue();
    // The host dies before its region has stored the topology that it sealed its shards for.
    scenario.inWest.caller().call(SingleProbeRef.Requests.look(key), _ -> {});
    scenario.world.runForMs(10);
    node.crash();
    scenario.world.runForMs(2000);
    tryAppend(scenario.inEast, key, 1, confirmed);

    SimLinks.Cut apart = cutHosts("east", "west");
    staleTopology = beforeTheLeave;
    scenario.west.keepStoreApart();
    node.start();
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
    scenario.world.runForMs(1000);
    assertThat(node.status().topology()).isEqualTo(beforeTheLeave);
    tryAppend(scenario.inWest, key, 2, confirmed);

    staleTopology = null;
    scenario.cluster.links().remove(apart);
    endLeave(scenario.west);
    assertThat(confirmed).isNotEmpty();
    assertThat(log(scenario.inEast, SingleProbeRef.Requests.look(key))).containsAll(confirmed);
  }

  @Test
  void anEmptiedShardCreatesNoActorThatCouldReplaceTheHeirs() {
    String key = scenario.inWest.caller().mintKey();
    emptyWithoutLeaving(scenario.west, "east");
    SimLinks.Cut cut = cutHosts("west", "east");
    scenario.call(scenario.inWest, SingleProbeRef.Requests.look(key));
    endLeave(scenario.west);
    assertThat(log(scenario.inEast, append(key, 1))).containsExactly(1L);

    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(10_000);

    assertThat(log(scenario.inEast, append(key, 2))).containsExactly(1L, 2L);
  }

  @Test
  void keysThatGoAheadOfTheirActorAreNotLeftInARegionThatWasEmptiedMeanwhile() {
    SimClient inSouth =
        scenario
            .cluster
            .start(new RegionShape("south", 1, 1, 1, 1 << 20))
            .connect(CallerSettings.defaults());
    scenario.world.runForMs(10_000);
    // Each outcome holds the log so far. Together they are too many to travel with the actor.
    List<Long> tags = LongStream.range(0, 700).map(i -> Long.MAX_VALUE - i).boxed().toList();
    List<Request> keyed =
        tags.stream().map(tag -> append("s", tag).withIdempotencyKey("key-" + tag)).toList();
    keyed.forEach(update -> log(scenario.inWest, update));
    scenario.world.runForMs(1000);
    scenario.inEast.caller().call(SingleProbeRef.Requests.look("s").withMoveHere(), _ -> {});
    assertThat(
            scenario.world.runUntil(
                () -> scenario.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    SimLinks.Cut cut = cutHosts("west", "east");
    emptyWithoutLeaving(scenario.east, "south");
    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(10_000);
    endLeave(scenario.east);
    scenario.east.destroy();
    scenario.world.runForMs(10_000);

    keyed.forEach(repeat -> log(inSouth, repeat));
    assertThat(log(inSouth, SingleProbeRef.Requests.look("s"))).isEqualTo(tags);
  }

  private void emptyWithoutLeaving(SimRegion region, String heir) {
    endHeld = true;
    region.nodes().getFirst().requestLeave(heir);
    assertThat(scenario.world.runUntil(() -> endProposed, 20_000)).isTrue();
  }

  private void endLeave(SimRegion region) {
    endHeld = false;
    assertThat(scenario.world.runUntil(() -> region.is(Standing.LEFT), 20_000)).isTrue();
    scenario.world.runForMs(3000);
  }

  /** The directory's replicas still reach each other. */
  private SimLinks.Cut cutHosts(String from, String to) {
    SimLinks.Cut cut =
        (sender, receiver) ->
            sender.role() == SimProcess.Role.NODE
                && sender.region().equals(from)
                && receiver.region().equals(to);
    scenario.cluster.links().add(cut);
    return cut;
  }

  private void tryAppend(SimClient client, String key, long tag, List<Long> confirmed) {
    if (scenario.call(client, append(key, tag)).getFirst() instanceof Answer.Confirmed) {
      confirmed.add(tag);
    }
  }

  private List<Long> log(SimClient client, Request request) {
    List<Answer> answers = scenario.call(client, request);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
    byte[] result = requireNonNull(((Answer.Confirmed) answers.getFirst()).result());
    return SingleProbeType.LOOK.decode(result).log();
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }

  private Directory lagging(Directory directory) {
    return new ForwardingDirectory(directory) {
      @Override
      public void topology(Consumer<Result<Topology>> done) {
        super.topology(
            latest -> done.accept(staleTopology == null ? latest : new Result.Ok<>(staleTopology)));
      }

      @Override
      public void propose(Topology next, Consumer<Result<Topology>> done) {
        boolean end = next.regions().stream().anyMatch(it -> it.standing() == Standing.LEFT);
        endProposed |= end;
        if (end && endHeld) {
          super.topology(_ -> done.accept(new Result.Failed<>("no majority")));
        } else {
          super.propose(next, done);
        }
      }
    };
  }

  private Store stalling(Store store) {
    return new ForwardingStore(store) {
      @Override
      public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
        if (!westCannotCommit) {
          super.commit(group, commit, done);
        }
      }
    };
  }
}
