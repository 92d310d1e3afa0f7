package dev.tern.testkit.world;

import dev.tern.api.spi.Input;
import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.standby.Shipper;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredNotice;
import dev.tern.core.store.StoredShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A region's store, in memory. It can be slow or absent, and loses nothing unless it is put back.
 */
public final class SimStore {
  /** All that a store held at one instant. */
  public static final class Copy {
    private final ShardTables tables;
    private final List<SimGroupLog.Copy> logs;

    private final List<Long> cutsPassed;

    private Copy(ShardTables tables, List<SimGroupLog.Copy> logs, List<Long> cutsPassed) {
      this.cutsPassed = cutsPassed;
      this.logs = logs;
      this.tables = tables;
    }
  }

  private interface Append {
    void to(int group, LogVector needs, Supplier<byte[]> entry);
  }

  private static final long SYNC_NANOS = 500_000;

  private final World world;
  private final SimLinks links;
  private final SimProcess process;
  private ShardTables tables;
  private final int groups;
  private final int siteTerm;
  private @Nullable SimGuestStore promotedFrom;
  private final SimCuts cuts;
  private final List<SimGroupLog> logs = new ArrayList<>();
  private GroupLayout layout;
  private final Map<Integer, Map<Long, Long>> grantNanos = new HashMap<>();
  private final List<Long> coldStartNanos = new ArrayList<>();
  private long slowNanos;
  private boolean database;
  private BiPredicate<Integer, String> isOnNode = (_, _) -> false;
  private int scansToFail;
  private DiskRoom room = DiskRoom.AMPLE;

  /** Each group's id is made of this. A count will do, since it does not go back with a copy. */
  private long coldStarts;

  /** The last {@link EpochToken}. A count will do here too. */
  private int lastToken;

  public SimStore(World world, SimLinks links, String region, int groups) {
    this(world, links, region, region, groups, 0);
  }

  private SimStore(
      World world, SimLinks links, String machines, String region, int groups, int siteTerm) {
    this.world = world;
    this.links = links;
    this.process = new SimProcess(world, machines, region + "-store", SimProcess.Role.STORE);
    this.tables = new ShardTables(groups);
    this.groups = groups;
    this.siteTerm = siteTerm;
    this.cuts = new SimCuts(world, this, groups);
    this.layout = new GroupLayout(groups, groups);
    IntStream.range(0, groups).forEach(it -> logs.add(new SimGroupLog(world, this, it)));
    this.coldStarts = 1 + ((long) siteTerm << 32);
    this.lastToken = siteTerm << 24;
  }

  /** What a standby's guest store becomes once it has taken over. */
  public static SimStore promoted(SimGuestStore guest, String region, Standby plan) {
    SimStore host = guest.host;
    SimStore store =
        new SimStore(
            host.world, host.links, host.process.region(), region, guest.groups(), plan.siteTerm());
    store.found(plan.allGroups());
    store.open(plan.allGroups());
    store.tables = guest.tables;
    store.promotedFrom = guest;
    return store;
  }

  public int siteTerm() {
    return siteTerm;
  }

  /** By group. */
  public List<SimGroupLog> logs() {
    return List.copyOf(logs);
  }

  /** How many it was founded with. */
  public int groups() {
    return groups;
  }

  /** Adds empty groups, until it has so many. */
  public void found(int count) {
    while (logs.size() < count) {
      if (promotedFrom != null) {
        promotedFrom.group(logs.size()).adopt();
      }
      logs.add(new SimGroupLog(world, this, logs.size()));
      logs.getLast().coldStart(coldStarts);
      cuts.addGroup();
    }
  }

  /** Lets so many of its groups take shards. */
  public void open(int count) {
    layout = new GroupLayout(groups, Math.max(count, layout.open()));
  }

  /** Moves the shards of a range that are out of place, each source's in one instant. */
  public void move(int from, int to) {
    Map<List<Integer>, List<Integer>> moves = new LinkedHashMap<>();
    IntStream.range(from, to)
        .filter(it -> tables.groupOf(it) < layout.groupOf(it))
        .forEach(
            it ->
                moves
                    .computeIfAbsent(
                        List.of(tables.groupOf(it), layout.groupOf(it)), _ -> new ArrayList<>())
                    .add(it));
    moves.forEach(
        (way, shards) -> {
          way.forEach(cuts::beforeEntry);
          LogVector sealed =
              logs.get(way.getFirst()).append(LogVector.NONE, () -> SimLogEntry.of(Commit.empty()));
          byte[] entry = SimLogEntry.ofMove(shards, way.getLast(), tables);
          logs.get(way.getLast()).append(sealed, () -> entry);
          world.count("growth: shards moved to another group");
          world.trace(() -> process.name() + " moves " + shards + " by " + way);
        });
  }

  /** Stands for all its replicas. Cut it off to make the store absent; kill it to destroy it. */
  public SimProcess process() {
    return process;
  }

  /** Adds to the time that a durable write takes. A negative amount takes it back. */
  public void slowDown(long ms) {
    slowNanos += ms * World.MS / 2;
  }

  /** Sets how much room its disks have for other regions' guests. */
  public void leaveRoom(DiskRoom forGuests) {
    room = forGuests;
  }

  DiskRoom room() {
    return room;
  }

  /** Has it stand for a database, which lies apart from the nodes. Call it before they run. */
  public void makeDatabase() {
    database = true;
  }

  /** Has it say that every node has a replica, as in a region of three. */
  public void putOnEveryNode() {
    putOn(_ -> true);
  }

  /** The same, for the nodes with these names. */
  public void putOn(Predicate<String> nodes) {
    putGroupsOn((_, node) -> nodes.test(node));
  }

  /** The same, for each group by its number. */
  public void putGroupsOn(BiPredicate<Integer, String> nodes) {
    isOnNode = nodes;
  }

  /** As connections do that have died while they were idle. */
  public void failNextScans(int count) {
    scansToFail = count;
  }

  public boolean isDatabase() {
    return database;
  }

  /** How many views its groups keep for backups. */
  public int pinnedViews() {
    return cuts.views();
  }

  public Copy copy() {
    return new Copy(tables.copy(), logs.stream().map(SimGroupLog::copy).toList(), cuts.passed());
  }

  /** Replaces all that it holds, as a restore of its disks or a failover to a late standby does. */
  public void putBack(Copy copy) {
    world.count("store: put back");
    tables = copy.tables.copy();
    cuts.restart(copy.cutsPassed);
    for (int group = 0; group < logs.size(); group++) {
      logs.get(group)
          .putBack(
              group < copy.logs.size()
                  ? copy.logs.get(group)
                  : new SimGroupLog(world, this, group).copy());
    }
    coldStart();
  }

  /** The same of one group alone. All of them start cold. */
  public void putBack(Copy copy, int group) {
    tables.replace(group, copy.tables);
    logs.get(group).putBack(copy.logs.get(group));
    coldStart();
  }

  /** As when most of its replicas have started again at once. A database notices nothing. */
  public void coldStart() {
    if (!database) {
      world.count("store: cold start");
      coldStarts++;
      coldStartNanos.add(world.nanos());
      cuts.restart(cuts.passed());
      for (int group = 0; group < logs.size(); group++) {
        tables.endEpochs(group);
        logs.get(group).coldStart(coldStartOf(group));
      }
    }
  }

  /**
   * Takes one shard back, as the {@code tern accept-loss} of older releases did all those of a
   * group.
   */
  public void acceptLoss(int shard, Copy copy) {
    tables.acceptLoss(shard, copy.tables);
  }

  /** The store as one loop of the process sees it. */
  public Store connect(SimProcess caller) {
    return new Adapter(
        new SimStoreRequests(world, links, caller, this),
        new SimStoreRequests(world, links, caller, this));
  }

  /** What is stored under a key at this instant, which only a simulator can know. */
  public Optional<byte[]> peek(int shard, byte[] key) {
    return tables.peek(shard, key);
  }

  /** Replaces a value behind the back of the shard, which should have no owner. */
  public void poke(int shard, byte[] key, byte[] value) {
    tables.poke(shard, key, value);
  }

  /** Deletes a key, as {@link #poke} replaces one. */
  public void remove(int shard, byte[] key) {
    tables.remove(shard, key);
  }

  /** A copy of all that is stored at this instant, such as a disk that lags from now on holds. */
  public StoppedStore asStopped() {
    List<StoredShard> shards =
        IntStream.rangeClosed(0, Store.SYSTEM_SHARD).mapToObj(this::stored).toList();
    return shard -> shards.get(shard).rows();
  }

  /** All of a shard as it is at this instant. */
  public StoredShard stored(int shard) {
    return new StoredShard(tables.epoch(shard), tables.entries(shard));
  }

  /** The keys with a prefix that are stored at this instant. */
  public List<byte[]> keys(int shard, byte[] prefix) {
    return tables.keys(shard, prefix, StoreKeys.beyond(prefix));
  }

  /** When it has had cold starts, after its first. */
  public List<Long> coldStartNanos() {
    return List.copyOf(coldStartNanos);
  }

  /** When each epoch of a shard was granted. */
  public Map<Long, Long> grantNanos(int shard) {
    return grantNanos.getOrDefault(shard, Map.of());
  }

  boolean reachableFrom(SimProcess caller) {
    return process.alive() && links.passes(caller, process);
  }

  /** What a durable write spends before its effect, and again after it. */
  long writeNanos() {
    return SYNC_NANOS + slowNanos;
  }

  long coldStartOf(int group) {
    return database ? Store.NO_COLD_START : coldStarts * groups + group;
  }

  ShardTables snapshot() {
    return tables.copy();
  }

  ShardTables snapshot(int group) {
    return tables.copyOf(group);
  }

  private Result<Store.Fence> grant(int shard, long assignment, long above, Append append) {
    int token = ++lastToken;
    append.to(
        tables.groupOf(shard),
        LogVector.NONE,
        () -> SimLogEntry.ofFence(shard, assignment, above, token));
    long epoch = tables.fence(shard, assignment, above, token);
    if (epoch != Store.DECLINED) {
      grantNanos.computeIfAbsent(shard, _ -> new HashMap<>(4)).put(epoch, world.nanos());
    }
    return new Result.Ok<>(
        new Store.Fence(epoch, coldStartOf(Store.groupOf(shard, groups)), token));
  }

  private boolean failsScan() {
    boolean fails = scansToFail > 0;
    scansToFail -= fails ? 1 : 0;
    return fails;
  }

  private boolean readsStale() {
    boolean stale = world.chance(links.readBehavior().staleShare());
    if (stale) {
      world.count("store: read at its mark");
    }
    return stale;
  }

  /** Draws whether one between two of its nodes is lost. */
  boolean losesMessage() {
    return world.chance(links.mishaps().storeFails());
  }

  /** Reads travel apart from writes, so that they do not queue behind a slow disk. */
  private final class Adapter implements Store, Shipping {
    private final SimStoreRequests writes;
    private final SimStoreRequests reads;
    private final int[] routes =
        IntStream.rangeClosed(0, SYSTEM_SHARD).map(layout::groupOf).toArray();
    private LogVector seen = LogVector.NONE;
    private @Nullable Cuts ownCuts;

    Adapter(SimStoreRequests writes, SimStoreRequests reads) {
      this.writes = writes;
      this.reads = reads;
    }

    @Override
    public int groups() {
      return groups;
    }

    @Override
    public GroupLayout layout() {
      return layout;
    }

    @Override
    public int groupOf(int shard) {
      return routes[shard];
    }

    @Override
    public boolean takesStagedValues() {
      return true;
    }

    @Override
    public boolean mayFailOverToALateCopy() {
      return database;
    }

    @Override
    public boolean hasReplicaOn(int group, Address host) {
      return isOnNode.test(group, host.host());
    }

    @Override
    public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
      fence(shard, assignment, 0, done);
    }

    @Override
    public boolean takesLateBatches() {
      return !database;
    }

    @Override
    public void fenceUnlessEnded(
        int shard, long assignment, Consumer<Mark> ended, Consumer<Result<Fence>> done) {
      Mark[] end = {null};
      this.<Fence>log(
          () -> "fence shard " + shard + " on " + assignment,
          append -> {
            routes[shard] = tables.groupOf(shard);
            end[0] = tables.end(shard, assignment);
            if (end[0] != null) {
              append.to(routes[shard], LogVector.NONE, () -> SimLogEntry.of(Commit.empty()));
              return new Result.Ok<>(new Fence(DECLINED, NO_COLD_START));
            }
            return grant(shard, assignment, 0, append);
          },
          result -> {
            if (result instanceof Result.Ok && end[0] != null) {
              ended.accept(end[0]);
            } else {
              done.accept(result);
            }
          });
    }

    @Override
    public void fenceAbove(int shard, long epoch, Consumer<Result<Fence>> done) {
      fence(shard, 0, epoch, done);
    }

    private void fence(int shard, long assignment, long above, Consumer<Result<Fence>> done) {
      log(
          () -> "fence shard " + shard + " on " + assignment,
          append -> {
            routes[shard] = tables.groupOf(shard);
            return grant(shard, assignment, above, append);
          },
          done);
    }

    @Override
    public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
      if (commit.bytes().length > Limits.MESSAGE_BYTES) {
        throw new IllegalArgumentException("a commit has " + commit.bytes().length + " bytes");
      }
      Commit sent = new Commit(commit.bytes().clone());
      world.digest(Arrays.hashCode(sent.bytes()));
      LogVector needs = seen;
      log(
          () -> "commit" + TraceText.commit(sent),
          append ->
              routed(
                  group,
                  sent,
                  (to, part) -> {
                    append.to(to, needs, () -> SimLogEntry.of(part));
                    if (isLate(part)) {
                      world.count("store: a witness's batch came late");
                    }
                    return tables.commit(to, part);
                  }),
          done);
    }

    /** Each batch goes to the group that has its shard by now. */
    private Result<int[]> routed(
        int group, Commit commit, BiFunction<Integer, Commit, Result<int[]>> step) {
      if (layout.open() == groups || commit.bytes().length == 0) {
        return step.apply(group, commit);
      }
      IntStream.Builder stale = IntStream.builder();
      Result<int[]> failure = null;
      for (var part : commit.split(shard -> routes[shard] = tables.groupOf(shard)).entrySet()) {
        Result<int[]> result = step.apply(part.getKey(), part.getValue());
        if (result instanceof Result.Ok<int[]>(int[] shards)) {
          Arrays.stream(shards).forEach(stale);
        } else {
          failure = result;
        }
      }
      return failure != null ? failure : new Result.Ok<>(stale.build().toArray());
    }

    private static boolean isLate(Commit commit) {
      Input first = new Input(commit.bytes());
      if (first.remaining() == 0) {
        return false;
      }
      EpochToken.read(first.readVarInt(), first);
      first.readVarLong();
      return first.readVarLong() > ENDED;
    }

    private <T> void log(
        Supplier<String> what, Function<Append, Result<T>> effect, Consumer<Result<T>> done) {
      LogVector[] after = {LogVector.NONE};
      Append append =
          (group, needs, entry) -> {
            cuts.beforeEntry(group);
            after[0] = after[0].merge(logs.get(group).append(needs, entry));
          };
      writes.run(
          what,
          writeNanos(),
          () ->
              cuts.paused() ? new Result.Failed<T>("the tables are locked") : effect.apply(append),
          result -> {
            if (result instanceof Result.Ok) {
              see(after[0]);
            }
            done.accept(result);
          });
    }

    @Override
    public Cuts cuts() {
      ownCuts = ownCuts == null ? cuts.connect(writes, reads) : ownCuts;
      return ownCuts;
    }

    @Override
    public @Nullable Shipping shipping() {
      return database ? null : this;
    }

    @Override
    public int siteTerm() {
      return siteTerm;
    }

    @Override
    public LogVector seen() {
      return seen;
    }

    @Override
    public void see(LogVector vector) {
      seen = seen.merge(vector);
    }

    @Override
    public void progress(int group, LogVector stored, Consumer<Result<ShippingProgress>> done) {
      askShipper(
          group, () -> "beyond " + stored, (it, answer) -> it.progress(stored, answer), done);
    }

    @Override
    public void await(
        int group, LogVector stored, LogVector needs, Consumer<Result<ShippingProgress>> done) {
      askShipper(group, () -> "to " + needs, (it, answer) -> it.await(stored, needs, answer), done);
    }

    private void askShipper(
        int group,
        Supplier<String> what,
        BiConsumer<Shipper, Consumer<ShippingProgress>> question,
        Consumer<Result<ShippingProgress>> done) {
      world.count("standby: a leader was asked what is stored");
      reads.poll(
          () -> "progress of group " + group + " " + what.get(),
          answer -> {
            if (logs.get(group).shipper() instanceof Shipper shipper) {
              question.accept(shipper, it -> answer.accept(new Result.Ok<>(it)));
            } else {
              answer.accept(new Result.Failed<>("the leader ships nothing"));
            }
          },
          done);
    }

    @Override
    public void hurry(int group, StoredNotice notice) {
      reads.poll(
          () -> "hurry group " + group + " for " + notice,
          _ -> {
            if (logs.get(group).shipper() instanceof Shipper shipper) {
              shipper.hurry(notice);
            }
          },
          _ -> {});
    }

    @Override
    public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
      Commit sent = new Commit(commit.bytes().clone());
      reads.run(
          () -> "check" + TraceText.commit(sent),
          0,
          () -> routed(group, sent, tables::check),
          done);
    }

    @Override
    public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
      byte[] sent = key.clone();
      reads.run(
          () -> "read " + mark + " " + TraceText.key(sent),
          0,
          () -> tables.read(mark, sent, readsStale()),
          done);
    }

    @Override
    public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
      byte[] sentFrom = from.clone();
      byte[] sentTo = to.clone();
      reads.run(
          () -> "scan " + mark + " " + TraceText.key(sentFrom),
          0,
          () ->
              failsScan()
                  ? new Result.Failed<Page>("the connection was dead")
                  : tables.scan(
                      mark,
                      sentFrom,
                      sentTo,
                      Math.min(maxBytes, links.readBehavior().pageBytes()),
                      readsStale()),
          done);
    }
  }
}
