package dev.tern.store.raft.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.PrunedSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.table.ShardState;
import dev.tern.testkit.contract.Batch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guest store's group, fed from the log of a real machine. */
class StandbyRowsTest {
  private static final RegionRules RULES = new RegionRules(0, 2);
  private static final List<Integer> SHARDS = List.of(0, 1, 7, 300, Store.SYSTEM_SHARD);

  @TempDir Path folder;
  private final List<AutoCloseable> opened = new ArrayList<>();
  private final Random random = new Random(1);
  private BlockCache cache;
  private TableMachine guest;

  /** A region's group, which makes random entries. */
  private final class Source {
    final TableMachine machine = open();

    Source(int fences) throws IOException {
      for (int i = 0; i < fences; i++) {
        Output entry = RegionRequests.fences();
        SHARDS.forEach(shard -> RegionRequests.addFence(entry, shard, 5));
        log(entry.toBytes());
      }
    }

    LogPoint end() {
      return new LogPoint(machine.appliedIndex(), 1);
    }

    LogSpan grow(int entries, LogVector needs) throws IOException {
      long after = machine.appliedIndex();
      List<ShippedEntry> logged = new ArrayList<>();
      for (int i = 0; i < entries; i++) {
        int shard = SHARDS.get(random.nextInt(SHARDS.size()));
        ShardState state = statesOf(machine).get(shard);
        Batch batch = new Batch(shard, state.epoch(), state.sequence() + 1);
        String key = (random.nextBoolean() ? "a" : "z") + random.nextInt(40);
        String value = (i + ".").repeat(random.nextInt(3000));
        switch (random.nextInt(6)) {
          case 0 -> batch.delete(key);
          case 1 -> batch.put(key, value);
          case 2 -> batch.put("s", value);
          case 3 -> batch.putStaged(key, "head");
          default -> batch.append(key, value);
        }
        logged.add(log(RegionRequests.commit(Batch.commitOf(batch), needs)));
        if (i % 100 == 50) {
          // It leaves a gap in the positions, as a change of members does.
          log(RegionRequests.commit(Batch.commitOf()));
        }
      }
      return new LogSpan(after, end(), logged);
    }

    /** With fences, and batches that are stale, early or repeated, over a few keys. */
    LogSpan growUnruly(int entries) throws IOException {
      long after = machine.appliedIndex();
      List<ShippedEntry> logged = new ArrayList<>();
      for (int i = 0; i < entries; i++) {
        int shard = SHARDS.get(random.nextInt(2));
        ShardState state = statesOf(machine).get(shard);
        int oddity = random.nextInt(60);
        if (oddity == 0) {
          Output fence = RegionRequests.fences();
          RegionRequests.addFence(fence, shard, 5);
          logged.add(log(fence.toBytes()));
        }
        long sequence = Math.max(1, state.sequence() + (oddity == 1 ? 0 : oddity == 2 ? 2 : 1));
        Batch batch = new Batch(shard, state.epoch() - (oddity == 3 ? 1 : 0), sequence);
        for (int writes = random.nextInt(4); writes > 0; writes--) {
          String key = List.of("s", "a", "b", "c").get(random.nextInt(4));
          String value = (i + ".").repeat(20);
          switch (random.nextInt(5)) {
            case 0 -> batch.delete(key);
            case 1 -> batch.put(key, value);
            case 2 -> batch.putStaged(key, value);
            default -> batch.append(key, value);
          }
        }
        logged.add(log(RegionRequests.commit(Batch.commitOf(batch), LogVector.startOf(1))));
      }
      return new LogSpan(after, end(), logged);
    }

    private ShippedEntry log(byte[] entry) throws IOException {
      apply(machine, entry);
      return Objects.requireNonNull(
          StandbyEntries.shipped(machine.appliedIndex(), 1, new Input(entry)));
    }
  }

  @BeforeEach
  void openGuest() throws IOException {
    cache = new BlockCache(1 << 20, folder);
    opened.add(cache);
    guest = open();
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable it : opened.reversed()) {
      it.close();
    }
  }

  @Test
  void aFillUnderWritesEndsWithTheSameShards() throws IOException {
    Source source = new Source(1);
    source.grow(1500, LogVector.NONE);

    assertThat(fill(source, 1)).as("pages").isGreaterThan(SHARDS.size());

    assertSameRows(source.machine);
    assertThat(statesOf(guest)).isEqualTo(statesOf(source.machine));
  }

  @Test
  void aSecondFillLeavesNothingOfTheFirstEvenFromAStoreThatWentBack() throws IOException {
    Source first = new Source(3);
    first.grow(1000, LogVector.NONE);
    fill(first, 1);
    Source second = new Source(1);
    second.grow(100, LogVector.NONE);

    fill(second, 2);

    assertSameRows(second.machine);
  }

  @Test
  void aLateBatchIsAppliedOnceAndOnlyBeforeTheNextFenceInAStandbyToo() throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    long after = source.end().position();
    long end = Store.ENDED + statesOf(source.machine).get(7).sequence();
    Output unlessEnded = RegionRequests.fences();
    RegionRequests.addFence(unlessEnded, 7, 6 + RegionRequests.UNLESS_ENDED);
    Output fence = RegionRequests.fences();
    RegionRequests.addFence(fence, 7, 6);

    List<ShippedEntry> logged = new ArrayList<>();
    for (byte[] entry :
        List.of(
            source.machine.coldStart(77),
            unlessEnded.toBytes(),
            appendLate(end - Store.ENDED + 1, "of its own host"),
            appendLate(end + 2, "too early"),
            appendLate(end + 1, "a"),
            appendLate(end + 1, "again"),
            source.machine.coldStart(78),
            appendLate(end + 2, "b"),
            fence.toBytes(),
            appendLate(end + 3, "too late"))) {
      logged.add(source.log(entry));
    }
    ask(new StandbyRequest.Ship(LogVector.startOf(1), new LogSpan(after, source.end(), logged)));

    assertThat(rowsOf(source.machine)).containsEntry("7/late", "ab");
    assertSameRows(source.machine);
    assertThat(statesOf(guest)).isEqualTo(statesOf(source.machine));
  }

  private static byte[] appendLate(long sequence, String value) {
    return RegionRequests.commit(Batch.commitOf(new Batch(7, 1, sequence).append("late", value)));
  }

  @Test
  void aColdStartOfTheGuestStoreEndsNoneOfTheRegionsEpochs() throws IOException {
    Source source = new Source(1);
    fill(source, 1);

    apply(guest, guest.coldStart(77));
    ask(new StandbyRequest.Ship(LogVector.startOf(1), source.grow(50, LogVector.startOf(1))));

    assertSameRows(source.machine);
  }

  @Test
  void aPromotionAppliesWhatWasHeldOnlyAsFarAsItsNeedsAreMet() throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    LogVector start = LogVector.startOf(1);
    ask(new StandbyRequest.Ship(start, source.grow(600, start.raised(1, 10))));
    Map<String, String> inTheCut = rowsOf(source.machine);
    ask(new StandbyRequest.Ship(start, source.grow(50, start.raised(1, 11))));

    ask(new StandbyRequest.Seal());
    StandbyHeader header = ask(new StandbyRequest.TakeOver(start.raised(1, 10)));

    assertThat(header.role()).isEqualTo(Role.PROMOTED);
    assertThat(rowsOf(guest).equals(inTheCut)).as("the rows are those of the cut").isTrue();
    assertThat(statesOf(guest).getFirst())
        .isEqualTo(new ShardState(1 + StandbyGroup.EPOCHS_SKIPPED, 0, 0).ended());
  }

  @Test
  void aPromotionKeepsWhatDiskFormatSevenHeldUnderALaterRevision() throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    byte[] term1AtRevision4 = {1, 3, 0, 10, 4};
    LogSpan span = source.grow(50, LogVector.read(new Input(term1AtRevision4)));
    ask(new StandbyRequest.Ship(LogVector.read(new Input(new byte[] {1, 3, 0, 9, 4})), span));

    assertThat(ask(new StandbyRequest.Seal()).settled()).isEqualTo(span.after());
    ask(new StandbyRequest.TakeOver(LogVector.startOf(1, 4).raised(1, 10)));

    assertThat(rowsOf(guest).equals(rowsOf(source.machine))).as("the rows are all there").isTrue();
  }

  @Test
  void aPrunedSpanEndsWithTheSameShardsWhateverTheStoreSkipped() throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    long plainBytes = 0;
    long prunedBytes = 0;

    for (int round = 0; round < 20; round++) {
      LogSpan plain = source.growUnruly(400);
      LogSpan span = pruned(plain);
      ask(new StandbyRequest.Ship(LogVector.startOf(1), span));

      assertSameRows(source.machine);
      assertThat(statesOf(guest)).isEqualTo(statesOf(source.machine));
      plainBytes += plain.sizeBytes();
      prunedBytes += span.sizeBytes();
    }

    assertThat(prunedBytes).isLessThan(plainBytes * 3 / 4);
  }

  /** As when an answer was lost, or a new leader begins before where the last one ended. */
  @Test
  void aPrunedSpanMayBeginWithinAnotherOrWithinAPlainOne() throws IOException {
    Source source = new Source(1);
    fill(source, 1);

    for (int round = 0; round < 20; round++) {
      LogSpan first = source.growUnruly(150);
      LogSpan second = source.growUnruly(150);
      List<ShippedEntry> both = new ArrayList<>(first.entries());
      both.addAll(second.entries());
      LogSpan whole = new LogSpan(first.after(), second.through(), both);
      ask(new StandbyRequest.Ship(LogVector.startOf(1), round % 2 == 0 ? first : pruned(first)));
      ask(new StandbyRequest.Ship(LogVector.startOf(1), pruned(whole)));
      ask(new StandbyRequest.Ship(LogVector.startOf(1), first));
      ask(new StandbyRequest.Ship(LogVector.startOf(1), second));

      assertSameRows(source.machine);
      assertThat(statesOf(guest)).isEqualTo(statesOf(source.machine));
    }
  }

  /** Whatever comes after some of its pieces, the rows are those of the header's position. */
  @ParameterizedTest
  @ValueSource(strings = {"the rest", "another run", "the log", "a stopped reader", "a tail"})
  void aRunCountsOnlyOnceItIsWhole(String next) throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    Map<String, String> before = rowsOf(guest);
    LogSpan plain = source.growUnruly(300);
    List<StandbyRequest.Piece> pieces = piecesOf(pruned(plain), 7, 60);
    StandbyRequest beat =
        new StandbyRequest.Ship(LogVector.startOf(1), LogSpan.emptyAt(LogPoint.START));
    for (int piece : new int[] {1, 0, 0, 2, 1, 0, 2}) {
      ask(pieces.get(piece));
      assertThat(ask(beat).through().position()).isEqualTo(plain.after());
    }
    assertThat(ask(beat).lastKept()).isEqualTo(pieces.get(2).span().through().position());
    assertThat(ask(pieces.getLast()).through().position()).isEqualTo(plain.after());

    switch (next) {
      case "the rest" -> askAll(pieces.subList(3, pieces.size()));
      case "another run" -> {
        List<StandbyRequest.Piece> other = piecesOf(pruned(plain), 8, 25);
        askAll(List.of(other.getFirst(), pieces.get(3)));
        askAll(other);
      }
      case "the log" -> ask(new StandbyRequest.Ship(LogVector.startOf(1), plain));
      case "a tail" ->
          askAll(List.of(new StandbyRequest.Seal(), new StandbyRequest.AddTail(plain)));
      default -> {
        ask(new StandbyRequest.Seal());
        askAll(pieces);
      }
    }
    StandbyHeader header = StandbyEntries.applyAllHeld(guest);

    boolean whole = !next.equals("a stopped reader");
    assertThat(header.settled()).isEqualTo(whole ? plain.through().position() : plain.after());
    assertThat(rowsOf(guest).equals(whole ? rowsOf(source.machine) : before)).isTrue();
    byte[] held = PrivateRows.key('h');
    assertThat(
            guest.<List<Store.Entry>>read(
                it -> it.scan(Store.SYSTEM_SHARD, held, PrivateRows.key('i'), 1).entries()))
        .isEmpty();
  }

  private void askAll(List<? extends StandbyRequest> requests) throws IOException {
    for (StandbyRequest request : requests) {
      ask(request);
    }
  }

  private static List<StandbyRequest.Piece> piecesOf(LogSpan whole, long run, int entriesEach) {
    List<StandbyRequest.Piece> pieces = new ArrayList<>();
    List<ShippedEntry> all = whole.entries();
    long after = whole.after();
    for (int at = 0; at < all.size(); at += entriesEach) {
      boolean last = at + entriesEach >= all.size();
      List<ShippedEntry> part = all.subList(at, last ? all.size() : at + entriesEach);
      LogPoint end = last ? whole.through() : new LogPoint(part.getLast().position(), 0);
      pieces.add(new StandbyRequest.Piece(1, run, at == 0, last, new LogSpan(after, end, part)));
      after = end.position();
    }
    return pieces;
  }

  private static LogSpan pruned(LogSpan plain) {
    PrunedSpan pruned = new PrunedSpan();
    plain.entries().forEach(it -> pruned.add(it, it.needs(), StandbyEntries.commitAt(it)));
    return new LogSpan(plain.after(), plain.through(), pruned.entries());
  }

  @Test
  void entriesWithTheSameNeedsAreAppliedTogetherHoweverLarge() throws IOException {
    Source source = new Source(1);
    fill(source, 1);
    LogVector start = LogVector.startOf(1);
    LogSpan span = source.grow(4000, start.raised(1, 10));
    assertThat(span.sizeBytes()).isGreaterThan(17 << 20);
    ask(new StandbyRequest.Ship(start, span));

    StandbyHeader header =
        ask(new StandbyRequest.Ship(start.raised(1, 10), LogSpan.emptyAt(span.through())));

    assertThat(header.settled()).isGreaterThanOrEqualTo(span.entries().getLast().position());
  }

  @Test
  void aRegionsGroupAndAGuestsRefuseEachOthersEntries() {
    Output seal = new Output();
    StandbyEntries.write(new StandbyRequest.Seal(), seal);

    assertThatThrownBy(() -> RULES.validate(new Input(seal.toBytes())))
        .isInstanceOf(Malformed.class);
    assertThatThrownBy(() -> toGuest(RegionRequests.fences())).isInstanceOf(Malformed.class);
  }

  /** Each step is sent twice, and the log grows between the pages. Returns how many there were. */
  private int fill(Source source, long term) throws IOException {
    FillState state =
        take(new FillStep.Begin(term, source.end(), statesOf(source.machine), List.of()));
    int pages = 0;
    for (; !state.next().isEnd(); pages++) {
      LogSpan span = source.grow(15, LogVector.NONE);
      FillStep step = new FillStep.Advance(term, span, FillPage.of(source.machine, state.next()));
      assertThat(StandbyEntries.holdsWholeShards(guest)).isFalse();
      take(step);
      state = take(step);
    }
    assertThat(ask(new StandbyRequest.Ask()).role()).isEqualTo(Role.STANDBY);
    return pages;
  }

  private FillState take(FillStep step) throws IOException {
    Output entry = new Output();
    StandbyEntries.write(step, entry);
    return FillState.read(toGuest(entry));
  }

  private StandbyHeader ask(StandbyRequest request) throws IOException {
    Output entry = new Output();
    StandbyEntries.write(request, entry);
    return StandbyReply.read(toGuest(entry)).header();
  }

  private Input toGuest(Output entry) throws IOException {
    StandbyEntries.validate(new Input(entry.toBytes()), RULES);
    return apply(guest, entry.toBytes());
  }

  private static Input apply(TableMachine machine, byte[] entry) throws IOException {
    return new Input(machine.apply(machine.appliedIndex() + 1, 1, new Input(entry)));
  }

  /** They are too large to print. */
  private void assertSameRows(TableMachine source) throws IOException {
    assertThat(rowsOf(guest).keySet()).isNotEmpty().isEqualTo(rowsOf(source).keySet());
    assertThat(rowsOf(guest).equals(rowsOf(source))).as("the values are the same").isTrue();
  }

  private static Map<String, String> rowsOf(TableMachine machine) throws IOException {
    Map<String, String> rows = new TreeMap<>();
    for (int shard : SHARDS) {
      machine
          .entries(shard)
          .forEach(it -> rows.put(shard + "/" + Batch.text(it.key()), Batch.text(it.value())));
    }
    return rows;
  }

  private static List<ShardState> statesOf(TableMachine machine) throws IOException {
    return FillStep.Start.of(machine).shards();
  }

  private TableMachine open() throws IOException {
    TableMachine machine =
        new TableMachine(
            folder.resolve("machine-" + opened.size()),
            RULES,
            it -> new BufferedTables(it, cache, 4 << 20, Compaction.LEVELED));
    opened.add(machine);
    return machine;
  }
}
