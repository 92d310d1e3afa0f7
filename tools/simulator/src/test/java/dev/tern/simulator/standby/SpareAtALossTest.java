package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.StoppedStore;
import dev.tern.recovery.DiskContents;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.LostRegions;
import dev.tern.recovery.RestoreAccount;
import dev.tern.recovery.StandbySites;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.world.SimGroupLog;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region is destroyed while its spare is ahead of its standby, and is then declared lost. */
final class SpareAtALossTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimRegion home = start("home");
  private final SimRegion other = start("abroad");
  private boolean fenced;

  @BeforeEach
  void destroyTheRegionWhileItsStandbyIsAway() {
    start("far");
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    SimLinks.Cut cut = StandbyCluster.between("home", sites.machinesOf(plan().region()).name());
    sites.cluster.links().add(cut);
    note(1);
    world.runForMs(2000);
    SimLinks.Cut all = StandbyCluster.cutOff("home");
    sites.cluster.links().add(all);
    note(2);
    home.destroyServers();
    world.runForMs(5000);
    List.of(cut, all).forEach(sites.cluster.links()::remove);
    assertThat(endAt(plan().spare())).isGreaterThan(endAt(plan().region()));
  }

  @Test
  void aStandbyThatAnswersAfterTheFenceIsGivenWhatTheSpareHolds() {
    long spareEnd = endAt(plan().spare());

    lose(Leftovers.NONE, (holder, _) -> holder == plan().region() && !fenced);

    assertThat(endAt(plan().region())).isEqualTo(spareEnd);
    assertThat(objections()).isEmpty();
  }

  @Test
  void ifTheStandbyStaysSilentARestoreAsksAboutTheSpare() {
    lose(Leftovers.NONE, (holder, _) -> holder == plan().region());

    assertThat(objections()).singleElement().asString().contains("--without-spare");
    assertThat(objections(RestoreAccount.Waiver.SPARE)).isEmpty();
    assertThat(objections(RestoreAccount.Waiver.STANDBY)).isEmpty();
    assertThat(
            RestoreAccount.objections(
                sites.topology(), region(), List.of(), Set.of(RestoreAccount.Waiver.SPARE)))
        .singleElement()
        .asString()
        .contains("had a standby");
  }

  @Test
  void soItDoesIfTheSpareIsSilent() {
    lose(Leftovers.NONE, (holder, _) -> holder == plan().spare());

    assertThat(objections()).singleElement().asString().contains("--without-spare");
  }

  @Test
  void aFailureToEmptyTheSpareChangesNothing() {
    home.store().logs().forEach(SimGroupLog::truncate);
    Leftovers disks = sites.leftOf(List.of(home), _ -> true);

    assertThatThrownBy(() -> lose(disks, (_, it) -> it instanceof StandbyRequest.AddLeftover))
        .hasMessageContaining("repeat the command");

    assertThat(fenced).isFalse();
    assertThat(region().standing()).isEqualTo(Topology.Standing.ACTIVE);
  }

  @Test
  void disksThatTheLossWasToldOfAreGivenUpOnlyByName() {
    home.store().logs().forEach(SimGroupLog::truncate);

    lose(sites.leftOf(List.of(home), _ -> true), (_, _) -> false);

    assertThat(objections(RestoreAccount.Waiver.STANDBY))
        .singleElement()
        .asString()
        .contains("tern backup --stopped", "--without-missing-shards");
    assertThat(objections(RestoreAccount.Waiver.MISSING_SHARDS)).isEmpty();
  }

  /** Those to a restore that has a whole copy of the standby, from most of its replicas. */
  private List<String> objections(RestoreAccount.Waiver... waived) {
    List<Integer> all = IntStream.range(0, Limits.SHARDS).boxed().toList();
    var copy = new StoppedStore.StandbyCopy(plan().regionSince(), plan().term(), List.of(), all);
    var source =
        new RestoreAccount.StoppedSource(
            Path.of("standby"),
            region().id(),
            new DiskContents(List.of(), List.of(), List.of(), copy));
    return RestoreAccount.objections(sites.topology(), region(), List.of(source), Set.of(waived));
  }

  private void lose(Leftovers left, BiPredicate<Integer, StandbyRequest> isLost) {
    StandbyCluster.Command command =
        sites.start(
            other,
            (envoy, process) ->
                LostRegions.declare(
                    envoy,
                    "home",
                    machines -> {
                      fenced = true;
                      return sites.powerOff(machines);
                    },
                    lossy(sites.standbys.link(process, region()), isLost),
                    left));
    assertThat(world.runUntil(command.outcome()::isDone, 180_000)).isTrue();
    command.outcome().join();
  }

  private static StandbySites lossy(StandbyLink real, BiPredicate<Integer, StandbyRequest> isLost) {
    return new StandbySites() {
      @Override
      public StandbyLink link(Topology topology, Topology.Region region) {
        return (holder, group, request, done) -> {
          if (isLost.test(holder, request)) {
            done.accept(new Result.Failed<>("it is silent", false));
          } else {
            real.request(holder, group, request, done);
          }
        };
      }

      @Override
      public List<Address> seeds(Topology topology, Topology.Region region) {
        return List.of();
      }
    };
  }

  /** The sum over the groups. */
  private long endAt(int holder) {
    var process = sites.start(other, (_, _) -> new CompletableFuture<>()).process();
    StandbyLink link = sites.standbys.link(process, region());
    long sum = 0;
    for (int group = 0; group < plan().allGroups(); group++) {
      CompletableFuture<Result<StandbyReply>> reply = new CompletableFuture<>();
      link.request(holder, group, new StandbyRequest.Ask(), reply::complete);
      sites.await(reply::isDone, "a holder's answer");
      sum += ((Result.Ok<StandbyReply>) reply.join()).value().header().through().position();
    }
    return sum;
  }

  private void note(int tag) {
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(home)
        .caller()
        .call(CoinJarRef.Requests.note(home.mintedKey("purse"), tag), answers::add);
    sites.await(() -> !answers.isEmpty(), "an answer");
    assertThat(answers.getFirst()).isInstanceOf(Answer.Confirmed.class);
  }

  private Topology.Region region() {
    return home.entry().orElseThrow();
  }

  private Standby plan() {
    return region().standby();
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 20));
  }
}
