package dev.tern.simulator.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.Commit;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.machine.FillPage;
import dev.tern.store.raft.machine.FillState;
import dev.tern.store.raft.machine.FillStep;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.testkit.contract.Batch;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Another region's group, whose log it makes up and ships to group 0 of the store. It sends each
 * request to every machine and waits for none, so spans repeat, overlap and leave gaps.
 */
final class GuestFeeder {
  static final int SHARD = 3;
  private static final LogVector START = LogVector.startOf(1);
  private static final int LONGEST_GAP_MS = 120;
  private static final int LONGEST_SPAN = 30;

  private interface Reading<T> {
    T run() throws IOException;
  }

  private final StoreCluster cluster;
  private final World world;
  private final TableMachine source;
  private final List<ShippedEntry> log = new ArrayList<>();
  private FillState fill = FillState.NONE;
  private StandbyHeader header = StandbyHeader.EMPTY;
  private long sequence;
  private boolean growing = true;

  GuestFeeder(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    source =
        unchecked(
            () ->
                new TableMachine(
                    new SimDisk().mount().resolve("source"),
                    new RegionRules(0, cluster.shape.groups()),
                    FileTables::new));
    Output fence = RegionRequests.fences();
    RegionRequests.addFence(fence, SHARD, 1);
    add(fence.toBytes());
  }

  /** Takes a step of the fill. */
  void fill() {
    FillStep step =
        unchecked(
            () ->
                fill.term() == 0
                    ? new FillStep.Begin(1, end(), FillStep.Start.of(source).shards(), List.of())
                    : new FillStep.Advance(
                        1, LogSpan.emptyAt(end()), FillPage.of(source, fill.next())));
    Output entry = new Output();
    StandbyEntries.write(step, entry);
    send(entry, reply -> fill = FillState.read(reply));
  }

  boolean isFilled() {
    return fill.term() != 0 && fill.next().isEnd();
  }

  /** Goes on until the standby is sealed. */
  void ship() {
    for (int left = world.random().nextInt(4); growing && !cluster.quiet && left > 0; left--) {
      String key = "k" + world.random().nextInt(20);
      String value = (log.size() + ".").repeat(world.random().nextInt(1, 40));
      commit(world.chance(0.3) ? batch().put(key, value) : batch().append(key, value));
    }
    long held = Math.max(1, header.through().position());
    int after = Math.clamp(held + world.random().nextInt(-3, 2), 1, log.size());
    int through = Math.min(after + LONGEST_SPAN, log.size());
    LogVector stored = START.raised(1, through - (growing ? world.random().nextInt(2) : 0));
    ask(
        world.chance(0.05)
            ? new StandbyRequest.Ask()
            : new StandbyRequest.Ship(
                stored, new LogSpan(after, new LogPoint(through, 1), log.subList(after, through))));
    if (!header.sealed()) {
      world.after(world.random().nextLong(LONGEST_GAP_MS * World.MS), this::ship);
    }
  }

  void put(String key, String value) {
    commit(batch().put(key, value));
  }

  /** Deletes a row as an erasure does, and returns the mark. */
  long erase(String key) {
    long mark = log.size();
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.DELETE, Batch.bytes(key), new byte[0], 0);
    Commit.addWrite(
        writes,
        Commit.Operation.PUT,
        StoreKeys.erasureMark(),
        new Output().writeLong(mark).toBytes(),
        Long.BYTES);
    Output commit = new Output();
    Commit.addBatch(commit, SHARD, 1, ++sequence, writes);
    add(RegionRequests.commit(new Commit(commit.toBytes()), START));
    return mark;
  }

  void stopGrowing() {
    growing = false;
  }

  long shipped() {
    return header.through().position();
  }

  boolean hasShippedAll() {
    return header.through().position() == log.size();
  }

  /** Takes a step of a promotion. */
  void promote() {
    ask(
        header.sealed()
            ? new StandbyRequest.TakeOver(START.raised(1, log.size()))
            : new StandbyRequest.Seal());
  }

  boolean isPromoted() {
    return header.role() == StandbyHeader.Role.PROMOTED;
  }

  List<Store.Entry> rows() {
    return unchecked(() -> source.entries(SHARD));
  }

  private Batch batch() {
    return new Batch(SHARD, 1, ++sequence);
  }

  /** Each needs an entry of another group, so that some are held before they are applied. */
  private void commit(Batch batch) {
    add(RegionRequests.commit(Batch.commitOf(batch), START.raised(1, log.size() + 1L)));
  }

  private void add(byte[] entry) {
    long index = log.size() + 1L;
    unchecked(() -> source.apply(index, 1, new Input(entry)));
    log.add(Objects.requireNonNull(StandbyEntries.shipped(index, 1, new Input(entry))));
  }

  private LogPoint end() {
    return new LogPoint(log.size(), 1);
  }

  private void ask(StandbyRequest request) {
    long heldBefore = header.through().position();
    Output entry = new Output();
    StandbyEntries.write(request, entry);
    send(
        entry,
        reply -> {
          StandbyHeader now = StandbyReply.read(reply).header();
          if (now.through().position() < heldBefore) {
            throw new Violation(
                "StandbyKeepsWhatItTook", "it had position " + heldBefore + ", and now is " + now);
          }
          if (now.through().position() >= header.through().position()
              && (now.sealed() || !header.sealed())
              && !isPromoted()) {
            header = now;
          }
        });
  }

  private void send(Output entry, Consumer<Input> then) {
    byte[] bytes = entry.toBytes();
    for (StoreMachine machine : cluster.machines) {
      machine.ask(
          node ->
              node.logShipped(
                  0,
                  1,
                  bytes,
                  (reply, _, _) -> {
                    if (reply.verdict() == ReplicaReply.Verdict.DONE) {
                      world.after(0, () -> then.accept(new Input(reply.body())));
                    }
                  }));
    }
  }

  private static <T> T unchecked(Reading<T> reading) {
    try {
      return reading.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
