package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.copy.StoppedCopy;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.ownership.ErasureMark;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.ExpiryTerms;
import dev.tern.core.shard.ShardMeta;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredShard;
import dev.tern.core.task.StoredTasks;
import dev.tern.core.task.TaskMark;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import dev.tern.core.witness.StoredMarks;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One shard of one region as of one instant: its actors, their outcomes, and its pointers. If the
 * region was stopped, it also has the copies, less their states.
 */
final class ShardBackup {
  /** Leaves room in a message and a commit for the state and the header. */
  private static final int MOST_OUTBOX_BYTES = Limits.MESSAGE_BYTES / 2;

  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long clockS;
  private long epoch;
  private StoredMarks marks = StoredMarks.NONE;

  private ShardBackup() {}

  static CompletableFuture<ShardBackup> take(
      RecoveryClient envoy, Topology.Region region, int shard) {
    ShardBackup snapshot = new ShardBackup();
    return envoy
        .read(
            region,
            shard,
            new RecoveryRequest.ListHomes(),
            RecoveryResponse.Rows.class,
            snapshot::add)
        .thenApply(_ -> snapshot);
  }

  /** With every row, as a backup's file holds it. */
  static ShardBackup of(StoredShard stored) {
    ShardBackup snapshot = new ShardBackup();
    stored.rows().forEach(snapshot::put);
    snapshot.rows.put(
        StoreKeys.backedUpEpoch(), new Output().writeVarLong(stored.epoch()).toBytes());
    return snapshot;
  }

  /** The reverse of that. */
  StoredShard stored() {
    byte[] epoch = StoreKeys.backedUpEpoch();
    return new StoredShard(
        new Input(requireNonNull(rows.get(epoch))).readVarLong(),
        entries(rows).filter(it -> !Arrays.equals(it.key(), epoch)).toList());
  }

  /** What a restore actor by actor reads. Up to backup format 6, a file held no more. */
  ShardBackup actors() {
    if (!rows.containsKey(StoreKeys.backedUpEpoch())) {
      return this;
    }
    StoredShard stored = stored();
    ShardBackup actors = ofStored(stored.rows());
    actors.epoch = stored.epoch();
    actors.marks = StoredMarks.in(stored.rows());
    return actors;
  }

  /** That of the file from which these {@link #actors} were read, or 0 if it does not say. */
  long epoch() {
    return epoch;
  }

  /** Likewise. Up to backup format 6, a file had none. */
  StoredMarks marks() {
    return marks;
  }

  /** Of a shard that has no owner, from all that its store holds. */
  static ShardBackup ofStored(List<Store.Entry> entries) {
    ShardBackup snapshot = new ShardBackup();
    snapshot.clockS = ShardMeta.clockIn(entries);
    for (Store.Entry entry : entries) {
      if (StoreKeys.ofHome(entry.key())
          || StoreKeys.ofJournalOrArchive(entry.key())
          || StoreKeys.ofErasures(entry.key())) {
        snapshot.put(entry);
      } else if (entry.key()[0] == StoreKeys.images(StoreKeys.Role.COPY)[0]) {
        snapshot.rows.put(entry.key(), StoredState.load(entry.value()).header());
      }
    }
    ShardMeta.rowsOf(ShardMeta.lossesIn(entries)).forEach(snapshot::put);
    ExpiryTerms.storedIn(entries).rows().forEach(snapshot::put);
    ShardMeta.forgottenIn(entries).forEach(snapshot::put);
    return snapshot;
  }

  private void add(RecoveryResponse.Rows page) {
    clockS = page.clockS();
    page.present().forEach(this::put);
  }

  private void put(Store.Entry entry) {
    rows.put(entry.key(), entry.value());
  }

  Stream<LocationReport> sightings() {
    return under(StoreKeys.images(StoreKeys.Role.HOME)).map(LocationReport::ofHome);
  }

  /** The copies, if this was read from the disks of that region. */
  Stream<StoppedCopy> copies(int region) {
    Stream<Store.Entry> journals =
        under(StoreKeys.outboxes()).filter(it -> StoreKeys.ofJournalOrArchive(it.key()));
    return Stream.concat(under(StoreKeys.images(StoreKeys.Role.COPY)), journals)
        .map(it -> StoreKeys.actorOf(it.key()))
        .distinct()
        .map(
            actor ->
                StoppedCopy.of(
                    actor,
                    region,
                    rows.getOrDefault(
                        StoreKeys.image(StoreKeys.Role.COPY, actor), StoredState.NO_BYTES),
                    outbox(StoreKeys.Role.COPY, actor).toList(),
                    under(StoreKeys.archives(actor)).toList()));
  }

  /** The outcomes of an actor's named updates, in regions that can no longer answer for them. */
  Stream<Store.Entry> receipts(ActorId actor, Topology now) {
    return under(StoreKeys.memories(actor))
        .filter(it -> now.gone(StoreKeys.regionOfMemory(it.key())));
  }

  /** Entries with no value are only marks, which the actor's next home makes for itself. */
  private Stream<byte[]> outbox(StoreKeys.Role role, ActorId actor) {
    return under(StoreKeys.outbox(role, actor)).map(Store.Entry::value).filter(it -> it.length > 0);
  }

  boolean holdsDataOf(ActorId actor) {
    boolean erased = rows.containsKey(StoreKeys.erasure(actor));
    return StoreKeys.allOf(actor).stream()
        .flatMap(this::under)
        .anyMatch(it -> erased ? isLeftOver(it, actor) : !isPointer(it, actor));
  }

  /** Even the header of a deleted actor may have the results of its last calls. */
  private static boolean isPointer(Store.Entry row, ActorId actor) {
    return Arrays.equals(row.key(), StoreKeys.image(StoreKeys.Role.HOME, actor))
        && !LiveState.isIn(row.value())
        && !LocationReport.ofHome(row).holdsState();
  }

  /** Whether an erasure has yet to empty a row. Up to format 6, a copy's row is only its header. */
  private boolean isLeftOver(Store.Entry row, ActorId actor) {
    boolean whole = rows.containsKey(StoreKeys.backedUpEpoch());
    if (Arrays.equals(row.key(), StoreKeys.image(StoreKeys.Role.HOME, actor))
        || (whole && Arrays.equals(row.key(), StoreKeys.image(StoreKeys.Role.COPY, actor)))) {
      return LiveState.isIn(row.value());
    }
    boolean isOutcome = row.key()[0] == StoreKeys.memories()[0] || StoreKeys.isTrade(row.key());
    return !isOutcome || ErasureMark.holdsResult(row);
  }

  /** It changes with each step of an erasure in the shard. */
  long erasureMark() {
    return rows.get(StoreKeys.erasureMark()) instanceof byte[] it ? new Input(it).readLong() : 0;
  }

  Stream<Erasure> erasures() {
    return under(StoreKeys.erasureMark())
        .filter(it -> StoreKeys.isErasure(it.key()))
        .map(it -> Erasure.read(it.value()));
  }

  /** The record of one actor's, if there is one. */
  Set<Erasure> erasuresOf(ActorId actor) {
    return rows.get(StoreKeys.erasure(actor)) instanceof byte[] it
        ? Set.of(Erasure.read(it))
        : Set.of();
  }

  boolean hasUnfinishedTasks() {
    return under(StoreKeys.outboxes()).anyMatch(it -> StoreKeys.isTaskMark(it.key()));
  }

  Stream<TaskMark> unfinishedTasks(ActorId actor) {
    return unfinishedTasks(rows, actor);
  }

  /** Those that follow the actor, awake or asleep, and those that began at its copy here. */
  static Stream<TaskMark> unfinishedTasks(NavigableMap<byte[], byte[]> rows, ActorId actor) {
    return Stream.of(
            StoreKeys.image(StoreKeys.Role.HOME, actor),
            StoreKeys.outbox(StoreKeys.Role.HOME, actor),
            StoreKeys.outbox(StoreKeys.Role.TASKS, actor))
        .flatMap(prefix -> entries(rows.subMap(prefix, StoreKeys.beyond(prefix))))
        .flatMap(it -> StoredTasks.in(actor, it));
  }

  boolean anyHasAffairs() {
    return under(StoreKeys.images(StoreKeys.Role.HOME))
        .anyMatch(it -> OwnershipHeader.hasAffairs(it.value()));
  }

  /** The part with the states of those actors that had left by the time of a later snapshot. */
  ShardBackup ofThoseGoneFrom(ShardBackup later) {
    return of(
        sightings()
            .filter(LocationReport::holdsState)
            .map(LocationReport::actor)
            .filter(later::pointsTo)
            .toList());
  }

  private boolean pointsTo(ActorId actor) {
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, actor);
    return rows.get(key) instanceof byte[] row
        && !LocationReport.ofHome(new Store.Entry(key, row)).holdsState();
  }

  /** The part that concerns some actors. */
  ShardBackup of(Collection<ActorId> actors) {
    ShardBackup part = new ShardBackup();
    part.clockS = clockS;
    under(StoreKeys.acceptedLosses()).forEach(part::put);
    forgottenCalls().forEach(part::put);
    actors.stream()
        .flatMap(
            actor ->
                Stream.of(
                    StoreKeys.image(StoreKeys.Role.HOME, actor),
                    StoreKeys.memories(actor),
                    StoreKeys.trades(actor),
                    StoreKeys.outbox(StoreKeys.Role.HOME, actor)))
        .flatMap(this::under)
        .forEach(part::put);
    return part;
  }

  /** The handover, less its memories, that would have taken an actor from here to a location. */
  ShardMessage.Handover handover(ActorId actor, Location to) {
    StoredState image = image(actor);
    return new ShardMessage.Handover(
        actor,
        clockS,
        OwnershipHeader.readdress(image.header(), to),
        image.state(),
        fitted(outbox(StoreKeys.Role.HOME, actor).toList()),
        forgottenCalls());
  }

  /** The same for the {@link ErasureMark} that is left of it. */
  ShardMessage.Handover markOf(Erasure erasure, Location to, List<TradeRecord> decidedLater) {
    byte[] header =
        rows.containsKey(StoreKeys.image(StoreKeys.Role.HOME, erasure.actor()))
            ? OwnershipHeader.readdress(image(erasure.actor()).header(), to)
            : ErasureMark.ofUnknown(new OwnershipHeader(OwnershipHeader.Standing.MOVING, to));
    return new ShardMessage.Handover(
        erasure.actor(),
        clockS,
        ErasureMark.header(header, erasure, decidedLater),
        LiveState.deletedState(),
        List.of(),
        forgottenCalls());
  }

  /** A leave waits until an outbox fits in one message. A restore can only give up its results. */
  private static List<byte[]> fitted(List<byte[]> outbox) {
    return outbox.stream().mapToLong(it -> it.length).sum() <= MOST_OUTBOX_BYTES
        ? outbox
        : outbox.stream()
            .map(it -> TaskMark.isOne(it) ? it : VerdictPage.of(it).withoutPayloads().bytes())
            .toList();
  }

  private List<Store.Entry> forgottenCalls() {
    return under(StoreKeys.memoryOfRegion(0)).toList();
  }

  long clockS() {
    return clockS;
  }

  long acceptedLosses() {
    return rows.get(StoreKeys.acceptedLosses()) instanceof byte[] it
        ? new Input(it).readVarLong()
        : 0;
  }

  ActorRow row(ActorId held, long atMs) {
    StoredState image = image(held);
    return ActorRow.of(held, version(held), LiveState.hasEnded(image.state()), image.state())
        .withLeases(OwnershipHeader.leasesIn(held, image.header(), atMs));
  }

  Stream<Store.Entry> tradeRecords() {
    return under(StoreKeys.trades()).filter(it -> !StoreKeys.isTaskPartner(it.key()));
  }

  Stream<Store.Entry> tradeRecords(ActorId actor) {
    return records(actor).filter(it -> !StoreKeys.isTaskPartner(it.key()));
  }

  /** Those of its trades, and of its partners in tasks. */
  Stream<Store.Entry> records(ActorId actor) {
    return under(StoreKeys.trades(actor));
  }

  Stream<Store.Entry> taskPartners() {
    return under(StoreKeys.trades()).filter(it -> StoreKeys.isTaskPartner(it.key()));
  }

  StoredTrades trades(ActorId held) {
    return OwnershipHeader.tradesIn(image(held).header());
  }

  private StoredState image(ActorId held) {
    return StoredState.load(requireNonNull(rows.get(StoreKeys.image(StoreKeys.Role.HOME, held))));
  }

  long version(ActorId held) {
    return OwnershipHeader.versionIn(
        requireNonNull(rows.get(StoreKeys.image(StoreKeys.Role.HOME, held))));
  }

  /**
   * The outcomes that belong to an actor's state here, as it is to have them in a later era. Those
   * of a later version have come ahead of the actor, on its way back to a region that still held
   * it.
   */
  Stream<Store.Entry> outcomes(LocationReport held, int era) {
    byte[] prefix = StoreKeys.outcomes(held.actor(), held.location().era());
    long version = version(held.actor());
    return under(prefix)
        .filter(
            it ->
                !(StoredOutcome.read(it.value()).answer() instanceof Answer.Confirmed done
                    && done.version() > version))
        .map(
            it -> {
              CallId id =
                  CallId.read(new Input(it.key(), prefix.length, it.key().length - prefix.length));
              return new Store.Entry(StoreKeys.outcome(held.actor(), era, id), it.value());
            });
  }

  private Stream<Store.Entry> under(byte[] prefix) {
    return entries(rows.subMap(prefix, StoreKeys.beyond(prefix)));
  }

  private static Stream<Store.Entry> entries(Map<byte[], byte[]> rows) {
    return rows.entrySet().stream().map(row -> new Store.Entry(row.getKey(), row.getValue()));
  }

  static ShardBackup read(Input in, BackupLayout layout) {
    ShardBackup snapshot = new ShardBackup();
    snapshot.clockS = in.readVarLong();
    layout.upgrade(in.readList(Store.Entry::read)).forEach(snapshot::put);
    return snapshot;
  }

  void write(Output out) {
    out.writeVarLong(clockS).writeList(entries(rows).toList(), Store.Entry::write);
  }

  static ShardBackup empty() {
    return new ShardBackup();
  }

  /** Writes only the rows in which this differs from an earlier one. */
  void writeChanges(ShardBackup base, Output out) {
    List<Store.Entry> changed =
        entries(rows).filter(it -> !Arrays.equals(it.value(), base.rows.get(it.key()))).toList();
    List<byte[]> deleted = base.rows.keySet().stream().filter(it -> !rows.containsKey(it)).toList();
    out.writeVarLong(clockS)
        .writeList(changed, Store.Entry::write)
        .writeList(deleted, (key, to) -> to.writeBytes(key));
  }

  /** Turns this, the earlier one, into the later. */
  ShardBackup applyChanges(Input in, BackupLayout layout) {
    ShardBackup changed = read(in, layout);
    clockS = changed.clockS;
    rows.putAll(changed.rows);
    in.readList(Input::readBytes).forEach(rows::remove);
    return this;
  }
}
