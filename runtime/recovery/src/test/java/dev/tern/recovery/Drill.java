package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.SimStandbys;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with a client in each region, and an operator beside one of them. */
final class Drill {
  private static final Catalog PROBES =
      new Catalog(List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE));
  private static final int OTHER_PORT = 7001;

  final World world;
  final SimCluster cluster;
  final SimProcess operator;
  final List<String> backupProgress = new ArrayList<>();
  final List<String> restoreProgress = new ArrayList<>();
  private final String name;
  private final Map<String, SimRegion> regions = new LinkedHashMap<>();
  private final Map<String, SimClient> clients = new LinkedHashMap<>();
  private final Set<String> givenUp = new HashSet<>();
  final RecoveryClient envoy;

  /** While this is set, the directory's replicas lag, and tell of this topology. */
  @Nullable Topology staleTopology;

  /** While this is set, reads of an actor are held back. */
  @Nullable SlowRead slowRead;

  /** While this is set, so are scans that would find an actor's record. */
  @Nullable SlowRead slowScan;

  /** While this is set, no host's commit reaches its store, or is answered. */
  boolean commitsVanish;

  /** While this is set, no claim reaches the directory. */
  boolean claimsVanish;

  /** While this is set, a restore into this cluster takes separate backups, of any dates. */
  boolean acceptsLoss;

  /** Whether its restores ask for a copy of a lost region's standby. */
  boolean readsStandbys;

  /** What else the operator chooses for each restore. */
  UnaryOperator<Restore> choices = UnaryOperator.identity();

  /** Which reads are held back, and those that have been. */
  record SlowRead(ActorId actor, List<Runnable> held) {}

  /** The operator is in the first region. */
  Drill(long seed, String name, int formerRegions, String... regionNames) {
    this(seed, name, formerRegions, HostThresholds.DEFAULTS, regionNames);
  }

  Drill(long seed, String name, int formerRegions, HostThresholds sizes, String... regionNames) {
    this.world = new World(seed);
    this.name = name;
    this.cluster =
        new SimCluster(
            world,
            PROBES,
            new Wiring() {
              @Override
              public HostSettings settings(HostSettings defaults) {
                return defaults.withThresholds(sizes);
              }

              @Override
              public Directory directory(Directory directory, Loop loop) {
                return lagging(directory);
              }

              @Override
              public Store store(Store store, Loop loop) {
                return slow(store, loop);
              }
            });
    cluster.succeed(formerRegions);
    Stream.of(regionNames).forEach(region -> adopt(cluster.start(shape(region))));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    operator = new SimProcess(world, regionNames[0], "operator", SimProcess.Role.CLIENT);
    Network network =
        cluster.internet().bind(operator, new Address(regionNames[0], "operator", 0, 0));
    envoy = new RecoveryClient(operator.newLoop(), network, region(regionNames[0]).seeds());
  }

  static RegionShape shape(String region) {
    return new RegionShape(region, 2, 1, 1, 1 << 20);
  }

  SimRegion region(String region) {
    return requireNonNull(regions.get(region));
  }

  SimClient client(String region) {
    return requireNonNull(clients.get(region));
  }

  List<String> regionNames() {
    return List.copyOf(regions.keySet());
  }

  /** Restarts every node on a build of other actors. */
  void deploy(ActorType<?>... types) {
    cluster.deployUnchecked(new Catalog(List.of(types)));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }

  /** Starts a new incarnation of a region, on new machines. */
  void rejoin(String region) {
    SimRegion fresh = adopt(cluster.start(shape(region), OTHER_PORT));
    assertThat(world.runUntil(() -> fresh.nodes().stream().allMatch(SimNode::ready), 60_000))
        .isTrue();
    world.runForMs(3000);
  }

  /** For a second operator, who is beside another region. */
  RecoveryClient envoyIn(String region) {
    SimProcess process = new SimProcess(world, region, "visitor", SimProcess.Role.CLIENT);
    Network network = cluster.internet().bind(process, new Address(region, "visitor", 0, 0));
    return new RecoveryClient(process.newLoop(), network, region(region).seeds());
  }

  void turnStandbysOn() {
    cluster.allowStandbys(false);
    await(Standbys.turn(envoy, true));
    awaitStandbys();
  }

  private void awaitStandbys() {
    assertThat(
            world.runUntil(
                () ->
                    cluster.directory().topology().regions().stream()
                        .allMatch(it -> it.standby().phase() == Standby.Phase.READY),
                60_000))
        .isTrue();
  }

  /** Cuts a region's machines off until they are destroyed. They go on confirming. */
  void cutOff(String region) {
    SimRegion site = region(region);
    cluster
        .links()
        .add(
            (from, to) ->
                !site.destroyed() && from.region().equals(region) != to.region().equals(region));
  }

  /** Destroys a region's machines, and promotes it. From then on its name means the new site. */
  void promote(String region) {
    region(region).destroy();
    world.runForMs(10_000);
    SimStandbys standbys = cluster.allowStandbys(false);
    StandbySites sites =
        new StandbySites() {
          @Override
          public StandbyLink link(Topology topology, Topology.Region of) {
            return standbys.link(operator, of);
          }

          @Override
          public List<Address> seeds(Topology topology, Topology.Region of) {
            return SimStandbys.seeds(topology, of);
          }
        };
    await(Promotion.run(envoy, region, _ -> CompletableFuture.completedFuture(null), sites));
    adopt(cluster.regions().stream().filter(it -> it.name().equals(region)).toList().getLast());
    world.runForMs(10_000);
  }

  /** Drops what one region sends to others, until the cut that is returned is removed. */
  SimLinks.Cut silence(String from, String... to) {
    SimLinks.Cut cut =
        (sender, receiver) ->
            sender.region().equals(from) && List.of(to).contains(receiver.region());
    cluster.links().add(cut);
    return cut;
  }

  CompletableFuture<BackupManifest> beginBackup(BackupFolder to, String... regionNames) {
    return Backup.take(envoy, name, List.of(regionNames), to, backupProgress::add);
  }

  BackupFolder backUp(Path folder, String... regionNames) {
    BackupFolder backup = new BackupFolder(folder);
    assertThat(await(beginBackup(backup, regionNames)).inTransit()).isZero();
    return backup;
  }

  /** A whole backup of all stores at one instant, which is a cut too. */
  BackupFolder backUpAtOnce(Path folder) {
    Topology topology = cluster.directory().topology();
    List<Topology.Region> living =
        topology.regions().stream().filter(it -> !it.standing().gone()).toList();
    BackupFolder backup = new BackupFolder(folder);
    BackupWriter writer = BackupWriter.create(backup);
    for (int number = 0; number < Limits.SHARDS; number++) {
      int shard = number;
      writer.write(
          shard, living.stream().map(it -> region(it.name()).store().stored(shard)).toList());
    }
    List<Integer> ids = living.stream().map(Topology.Region::id).toList();
    writer.finishCut(
        name, Instant.ofEpochMilli(envoy.loop().wallMs()), topology, ids, List.of(), List.of(), 0);
    return backup;
  }

  /** The list of erased actors in the folder that holds a backup. */
  ErasureList listBeside(BackupFolder backup) {
    return ErasureList.beside(backup, cluster.directory().topology().family());
  }

  /** Has its restores read those lists, as the command does. */
  Drill heedingLists() {
    choices = it -> it.heeding(ErasureList::beside, true);
    return this;
  }

  /** Repeats the steps of an erasure until no row is left. */
  Erasure erase(ActorType<?> type, String key) {
    for (int minutes = 0; ; minutes++) {
      ErasureStep step = await(ErasureStep.take(reader(), type, key));
      if (step.left().isEmpty()) {
        return step.erasure();
      }
      assertThat(minutes).as("%s", step.left()).isLessThan(60);
      world.runForMs(60_000);
    }
  }

  /** An operator's way to the stored actors, through the first region. */
  StateReader reader() {
    SimNode node = region(regionNames().getFirst()).nodes().getFirst();
    return new StateReader(node::call);
  }

  /** Has a new cluster's regions take new ids, with no restore begun. */
  Drill joined() {
    cluster.joinWaitingRegions();
    world.runForMs(2000);
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    return this;
  }

  void declareLost(String region) {
    declareLost(region, this::powerOff);
  }

  void declareLost(String region, RegionFence fence) {
    await(beginLoss(region, fence));
    world.runForMs(2000);
  }

  CompletableFuture<Topology> beginLoss(String region, RegionFence fence) {
    return LostRegions.declare(envoy, region, fence);
  }

  /** With a fence that lies, which no promise covers. The other regions must still be safe. */
  void declareLostUnfenced(String region) {
    declareLost(region, _ -> CompletableFuture.completedFuture(null));
  }

  CompletableFuture<Void> powerOff(String region) {
    region(region).nodes().forEach(SimNode::losePower);
    return CompletableFuture.completedFuture(null);
  }

  /** Lets every later restore go without a backup of these regions. */
  void giveUp(String... regionNames) {
    givenUp.addAll(List.of(regionNames));
  }

  /** The oldest comes first. With no backup, this gives up whichever regions are lost. */
  CompletableFuture<Restore.Tally> beginRestore(String heir, BackupFolder... backups) {
    return beginRestore(heir, Restore.inOrder(List.of(), verified(backups)));
  }

  /** With no word on which is the newer. */
  Restore.Tally restoreUnordered(String heir, BackupFolder... backups) {
    return await(beginRestore(heir, verified(backups)));
  }

  private static List<Restore.Source> verified(BackupFolder... backups) {
    return Stream.of(backups).map(Restore.Source::verified).toList();
  }

  private CompletableFuture<Restore.Tally> beginRestore(String heir, List<Restore.Source> sources) {
    Set<String> all =
        cluster.directory().topology().regions().stream()
            .map(Topology.Region::name)
            .collect(toSet());
    Restore restore = new Restore(envoy, name, sources, heir, sources.isEmpty() ? all : givenUp);
    Restore asked = readsStandbys ? restore : restore.without(RestoreAccount.Waiver.STANDBY);
    Restore chosen = acceptsLoss ? asked.acceptingLoss().ignoringDates() : asked;
    return choices.apply(chosen).run(restoreProgress::add);
  }

  Restore.Tally restore(String heir, BackupFolder... backups) {
    Restore.Tally tally = await(beginRestore(heir, backups));
    world.runForMs(3000);
    return tally;
  }

  <T> T await(CompletableFuture<T> outcome) {
    assertThat(world.runUntil(outcome::isDone, 3_600_000)).isTrue();
    if (outcome.isCompletedExceptionally() && outcome.exceptionNow() instanceof RecoveryFailed it) {
      throw it;
    }
    return outcome.join();
  }

  /** Runs until the first answer, and returns the list that holds it and will get any verdict. */
  List<Answer> call(String region, Request request) {
    List<Answer> answers = new ArrayList<>();
    client(region).caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers;
  }

  /** Runs until the call is confirmed, and returns the log that it saw. */
  List<Long> confirm(String region, Request request) {
    List<Answer> answers = call(region, request);
    world.runUntil(() -> !(answers.getLast() instanceof Answer.Tentative), 20_000);
    assertThat(answers.getLast()).as("in %s", region).isInstanceOf(Answer.Confirmed.class);
    byte[] result = requireNonNull(((Answer.Confirmed) answers.getLast()).result());
    return ((Sight) ((TypedMethod<?>) request.method()).decode(result)).log();
  }

  @SuppressWarnings("unchecked")
  private Directory lagging(Directory real) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("claim") && claimsVanish) {
            return null;
          }
          if (method.getName().equals("topology") && staleTopology instanceof Topology stale) {
            var done = (Consumer<Result<Topology>>) arguments[0];
            real.topology(_ -> done.accept(new Result.Ok<>(stale)));
            return null;
          }
          return method.invoke(real, arguments);
        };
    return (Directory)
        Proxy.newProxyInstance(
            Directory.class.getClassLoader(), new Class<?>[] {Directory.class}, handler);
  }

  @SuppressWarnings("unchecked")
  private Store slow(Store real, Loop loop) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("commit") && commitsVanish) {
            return null;
          }
          if (method.getName().equals("cuts")) {
            return slow(requireNonNull(real.cuts()), loop);
          }
          if (method.getName().equals("scan") && slowScan instanceof SlowRead slow) {
            var done = (Consumer<Result<Store.Page>>) arguments[4];
            Consumer<Consumer<Result<Store.Page>>> scan =
                then ->
                    real.scan(
                        (Store.Mark) arguments[0],
                        (byte[]) arguments[1],
                        (byte[]) arguments[2],
                        (int) arguments[3],
                        then);
            scan.accept(
                found -> {
                  if (found instanceof Result.Ok<Store.Page>(Store.Page page)
                      && has(page, slow.actor())) {
                    slow.held().add(() -> loop.execute(() -> scan.accept(done)));
                  } else {
                    done.accept(found);
                  }
                });
            return null;
          }
          if (method.getName().equals("read")
              && slowRead instanceof SlowRead(ActorId actor, List<Runnable> held)
              && arguments[1] instanceof byte[] key
              && Arrays.equals(key, StoreKeys.image(StoreKeys.Role.HOME, actor))) {
            var done = (Consumer<Result<Optional<byte[]>>>) arguments[2];
            held.add(() -> loop.execute(() -> real.read((Store.Mark) arguments[0], key, done)));
            return null;
          }
          return method.invoke(real, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private Cuts slow(Cuts real, Loop loop) {
    return new Cuts() {
      @Override
      public long latestHeard() {
        return real.latestHeard();
      }

      @Override
      public void step(long cut, Step step, Consumer<Result<Status>> done) {
        real.step(cut, step, done);
      }

      @Override
      public void scan(long cut, int shard, byte[] from, Consumer<Result<Rows>> done) {
        real.scan(
            cut,
            shard,
            from,
            found -> {
              if (slowScan instanceof SlowRead slow
                  && found instanceof Result.Ok<Rows>(Rows rows)
                  && has(rows.page(), slow.actor())) {
                slow.held().add(() -> loop.execute(() -> real.scan(cut, shard, from, done)));
              } else {
                done.accept(found);
              }
            });
      }
    };
  }

  private static boolean has(Store.Page page, ActorId actor) {
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, actor);
    return page.entries().stream().anyMatch(entry -> Arrays.equals(entry.key(), key));
  }

  private SimRegion adopt(SimRegion region) {
    regions.put(region.name(), region);
    clients.put(region.name(), region.connect(CallerSettings.defaults()));
    return region;
  }
}
