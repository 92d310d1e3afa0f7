package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The directory, as regions race, fail, join and leave. */
@Execution(ExecutionMode.CONCURRENT)
class DirectoryIT {
  private static final ActorId ANA = ActorId.of(1, "ana");

  @TempDir Path folder;
  private Rig rig;

  @BeforeEach
  void create() {
    rig = new Rig(folder);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void regionsThatRaceForTheSameNamesAgreeOnOneWinnerEach() {
    List<Rig.Caller> callers = foundThreeRegions().stream().map(rig::callerBeside).toList();
    callers.forEach(caller -> claim(caller, ANA, 1));

    List<List<CompletableFuture<Result<Location>>>> races =
        IntStream.range(0, 3).mapToObj(i -> claimMany(callers.get(i), i + 1)).toList();

    List<Result<Location>> winners = races.getFirst().stream().map(Rig::await).toList();
    assertThat(winners)
        .allMatch(
            result ->
                result instanceof Result.Ok<Location>(var at)
                    && at.generation() == 1
                    && at.region() <= 3);
    races.forEach(race -> assertThat(race.stream().map(Rig::await).toList()).isEqualTo(winners));
  }

  @Test
  void theHighestGenerationWinsAndTheTopologyMovesOneVersionAtATime() {
    Rig.Caller caller = rig.callerBeside(foundThreeRegions().getFirst());
    assertThat(lookUp(caller, ANA)).isEqualTo(Location.UNKNOWN);
    assertThat(claim(caller, ANA, 1)).isEqualTo(new Location(1, 1));

    caller.loop().execute(() -> caller.adapters().directory().follow(ANA, new Location(3, 3)));
    caller.loop().execute(() -> caller.adapters().directory().follow(ANA, new Location(2, 2)));

    assertThat(claim(caller, ANA, 2)).isEqualTo(new Location(3, 3));
    Topology first = admit(caller, "a");
    assertThat(propose(caller, new Topology(1, List.of(), SchemaHistory.NONE))).isEqualTo(first);
    assertThat(propose(caller, new Topology(3, List.of(), SchemaHistory.NONE))).isEqualTo(first);
  }

  @Test
  void looksUpElsewhereWhileItsOwnRegionsReplicaIsDown() {
    List<Node> nodes = foundThreeRegions();
    Rig.Caller caller = rig.caller(nodes.subList(0, 1), 1);
    claim(caller, ANA, 2);

    rig.stop(nodes.getFirst());

    rig.eventually("the claim", () -> lookUp(caller, ANA).equals(new Location(2, 1)));
  }

  @Test
  void aRegionRestartsAndCommitsWithNoDirectory() {
    List<Node> nodes = foundThreeRegions();
    claim(rig.callerBeside(nodes.getFirst()), ANA, 1);
    nodes.forEach(rig::stop);

    rig.restart(nodes.getFirst());

    rig.awaitReady();
    Rig.Caller caller = rig.callerBeside(nodes.getFirst());
    new Owner(caller, 5).write(3, 10);
    Result<Claim> claim =
        caller.attempt((adapters, done) -> adapters.directory().claim(ANA, 2, done));
    assertThat(claim).isInstanceOf(Result.Failed.class);
  }

  @Test
  void followsTheTopologyUntilTheFoundingRegionIsDeleted() throws IOException {
    List<Node> home = rig.nodes("home", 3);
    List<Node> east = rig.nodes("east", 2);
    List<Node> west = rig.nodes("west", 1);
    start(home, home);
    rig.awaitReady();
    List<Address> listed =
        Rig.addresses(Stream.of(home, east, west).flatMap(List::stream).toList());
    home.forEach(it -> rig.store(it).identity().nameDirectory(listed));
    Stream.of(east, west).forEach(region -> start(region, home));
    Rig.Caller caller = rig.caller(west, 1);
    claim(caller, ANA, 1);

    Stream.of("home", "east", "west").forEach(name -> admit(caller, name));
    rig.eventually(
        "five members, in all three regions",
        () -> memberRegions(caller).equals(List.of("east", "east", "home", "home", "west")));
    List<Region> regions = new ArrayList<>(latest(caller).regions());
    regions.set(0, new Region(1, "home", Standing.LEAVING, 2, List.of()));
    propose(caller, new Topology(4, regions, SchemaHistory.NONE));
    rig.eventually(
        "none at home", () -> memberRegions(caller).equals(List.of("east", "east", "west")));
    for (Node node : home) {
      rig.stop(node);
      rig.wipe(node);
    }
    List<Node> rest = Stream.concat(east.stream(), west.stream()).toList();
    rest.forEach(rig::stop);
    rest.forEach(rig::restart);

    assertThat(claim(rig.caller(east.subList(0, 1), 1), ANA, 2)).isEqualTo(new Location(1, 1));
  }

  /** Adds an active region to the topology. */
  static Topology admit(Rig.Caller caller, String name) {
    Topology before = latest(caller);
    Region added = new Region(before.regions().size() + 1, name, Standing.ACTIVE, 0, List.of());
    Topology next =
        new Topology(
            before.version() + 1,
            Stream.concat(before.regions().stream(), Stream.of(added)).toList(),
            SchemaHistory.NONE);
    assertThat(propose(caller, next)).isEqualTo(next);
    return next;
  }

  private List<Node> foundThreeRegions() {
    List<Node> nodes = Stream.of("a", "b", "c").map(name -> rig.nodes(name, 1).getFirst()).toList();
    nodes.forEach(node -> start(List.of(node), nodes));
    rig.eventually("three replicas", () -> rig.serving("directory").size() == 3);
    return nodes;
  }

  private void start(List<Node> region, List<Node> directory) {
    region.forEach(
        node ->
            rig.start(
                StoreSettings.defaults(
                    node, region, 1, Rig.addresses(directory), Rig.MEMORY_BYTES)));
  }

  private static List<CompletableFuture<Result<Location>>> claimMany(
      Rig.Caller caller, int region) {
    List<CompletableFuture<Result<Location>>> results = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      ActorId actor = ActorId.of(1, "player-" + i);
      CompletableFuture<Result<Location>> result = new CompletableFuture<>();
      caller
          .loop()
          .execute(
              () ->
                  caller
                      .adapters()
                      .directory()
                      .claim(actor, region, it -> result.complete(locationIn(it))));
      results.add(result);
    }
    return results;
  }

  private static List<String> memberRegions(Rig.Caller caller) {
    return caller.call(StoreAdapters::directoryMembers).stream()
        .map(Address::region)
        .sorted()
        .toList();
  }

  private static Location claim(Rig.Caller caller, ActorId actor, int region) {
    return caller.call(
        (adapters, done) ->
            adapters.directory().claim(actor, region, it -> done.accept(locationIn(it))));
  }

  private static Result<Location> locationIn(Result<Claim> result) {
    return switch (result) {
      case Result.Ok<Claim>(Claim claim) -> new Result.Ok<>(claim.location());
      case Result.Failed<Claim> it -> new Result.Failed<>(it.reason(), it.forGood());
    };
  }

  private static Location lookUp(Rig.Caller caller, ActorId actor) {
    return caller.call((adapters, done) -> adapters.directory().lookUp(actor, done));
  }

  private static Topology latest(Rig.Caller caller) {
    return propose(caller, Topology.EMPTY);
  }

  private static Topology propose(Rig.Caller caller, Topology next) {
    return caller.call((adapters, done) -> adapters.directory().propose(next, done));
  }
}
