package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.wayward.Build;
import dev.tern.testkit.wayward.WaywardRef.Requests;
import dev.tern.testkit.wayward.WaywardType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy's verdicts, when they are far too many to keep in its header. */
final class ManyVerdictsTest {
  private static final long MINUTE_MS = 60_000;
  private static final int RESULT_BYTES = 140;

  /** The results are all alike, so their beginnings pack well. */
  private static final int PACKED_BYTES = 60;

  private static final Build TYPE = new Build(Instances.MULTI);

  private final Set<ByteBuffer> archivedPages = new HashSet<>();
  private final List<Runnable> heldScans = new ArrayList<>();
  private boolean holdsScans;
  private long archivedBytes;
  private int largestCopyBytes;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new ForwardingStore(store) {
                @Override
                public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
                  commit.accept(new Meter());
                  store.commit(group, commit, done);
                }

                @Override
                public void scan(
                    Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
                  Runnable scan = () -> store.scan(mark, from, to, maxBytes, done);
                  if (holdsScans) {
                    heldScans.add(() -> loop.execute(scan));
                  } else {
                    scan.run();
                  }
                }
              };
            }
          });

  private final Request update = built(Requests.addOne("w", RESULT_BYTES));
  private final Request doomed = update.withIfVersion(Long.MAX_VALUE - 1);

  @BeforeEach
  void theWestHasTheSequencerAndTheEastACopy() {
    scenario.deploy(new Catalog(List.of(TYPE)));
    scenario.call(scenario.inWest, built(Requests.sum("w").withView(View.LATEST).withMoveHere()));
    assertThat(sum(scenario.inWest)).isZero();
    scenario.call(scenario.inEast, built(Requests.sum("w")));
    scenario.world.runForMs(2000);
  }

  @AfterEach
  void noShardHasCrashed() {
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void theVerdictsOfADeadClientAreWrittenOnceAnswerForFifteenMinutesAndAreThenDeleted() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 200_000, i -> i % 1000 == 7 ? doomed : update);
    scenario.inEast.process().kill();
    scenario.heal();
    scenario.world.runForMs(10_000);
    restart(scenario.east);
    scenario.world.runForMs(15 * MINUTE_MS);

    SimClient asker = connect(scenario.east);
    assertThat(largestCopyBytes).isLessThan(8 << 10);
    assertThat(archivedBytes).isBetween(190_000L * PACKED_BYTES, 220_000L * PACKED_BYTES);
    assertThat(scenario.inquire(asker, calls.get(150_007))).isInstanceOf(Answer.Rejected.class);
    assertConfirmed(scenario.inquire(asker, calls.get(150_008)), 150_009 - 151);

    scenario.world.runForMs(10 * MINUTE_MS);
    assertThat(archivedPages).isEmpty();
    // The closed account's record of what its client never heard answers in their place.
    assertThat(scenario.inquire(asker, calls.get(150_007))).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.inquire(asker, calls.get(150_008)))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(150_009 - 151));

    long overAWeekMs = Duration.ofDays(8).toMillis();
    scenario.cluster.nodes().forEach(node -> node.process().pause(overAWeekMs));
    List.of(asker, scenario.inWest).forEach(client -> client.process().pause(overAWeekMs));
    scenario.world.runForMs(overAWeekMs + 25 * MINUTE_MS);
    assertThat(scenario.inquire(asker, calls.get(150_007))).isInstanceOf(Answer.Invalid.class);
    assertThat(scenario.inquire(asker, calls.get(150_008))).isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aRepeatOfAnArchivedUpdateGetsItsFirstOutcome() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 5000, _ -> update);
    scenario.inEast.process().kill();
    scenario.heal();
    scenario.world.runForMs(5000);

    List<Answer> again = new ArrayList<>();
    connect(scenario.east).caller().call(update, idOf(calls.get(2500)), 0, again::add);
    scenario.world.runForMs(2000);

    assertThat(scenario.cluster.count(HostStats.Event.ARCHIVE_READ)).isPositive();
    assertConfirmed(again.getLast(), 2501);
    assertThat(sum(scenario.inWest)).isEqualTo(5000);
  }

  @Test
  void repeatsDoNotPileUpBehindAReadOfTheArchiveThatIsOverdue() {
    scenario.partition();
    CallId archived = idOf(send(scenario.inEast, 5000, _ -> update).get(2500));
    scenario.inEast.process().kill();
    scenario.heal();
    scenario.world.runForMs(5000);
    SimClient client = connect(scenario.east);
    holdsScans = true;
    client.caller().call(update, archived, 0, _ -> {});
    scenario.world.runForMs(15_000);

    List<Answer> again = new ArrayList<>();
    client.caller().call(update, archived, 0, again::add);
    scenario.world.runForMs(15_000);
    assertThat(((Answer.Refused) again.getLast()).reason())
        .contains("whether this call is a repeat");

    holdsScans = false;
    heldScans.forEach(Runnable::run);
    scenario.world.runForMs(1000);
    client.caller().call(update, archived, 0, again::add);
    scenario.world.runForMs(2000);
    assertConfirmed(again.getLast(), 2501);
  }

  @Test
  void norBehindManyReadsThatTheStoreAnswersSlowly() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 30_000, _ -> update);
    scenario.inEast.process().kill();
    scenario.heal();
    scenario.world.runForMs(10_000);
    SimClient client = connect(scenario.east);
    holdsScans = true;
    for (int page = 1; page <= 25; page++) {
      client.caller().call(update, idOf(calls.get(page * VerdictRun.SPAN)), 0, _ -> {});
    }
    scenario.world.runForMs(400);
    heldScans.removeFirst().run();
    scenario.world.runForMs(10);
    long reads = scenario.cluster.count(HostStats.Event.ARCHIVE_READ);

    client.caller().call(update, idOf(calls.get(27 * VerdictRun.SPAN)), 0, _ -> {});
    scenario.world.runForMs(10);

    assertThat(scenario.cluster.count(HostStats.Event.ARCHIVE_READ))
        .isEqualTo(reads)
        .isGreaterThanOrEqualTo(25);
  }

  @Test
  void aClientThatWasAwayGetsEveryResultFromTheArchiveWhichIsThenSwept() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 100_000, _ -> update);
    SimProcess client = scenario.inEast.process();
    SimLinks.Cut away = (from, to) -> from == client || to == client;
    scenario.cluster.links().add(away);
    scenario.heal();
    scenario.world.runForMs(10_000);
    restart(scenario.east);
    assertThat(archivedPages).isNotEmpty();
    scenario.cluster.links().remove(away);
    scenario.world.runForMs(15_000);

    for (int i = 0; i < calls.size(); i++) {
      assertConfirmed(calls.get(i).getLast(), i + 1);
    }
    scenario.call(scenario.inEast, update);
    scenario.world.runForMs(5000);
    assertThat(archivedPages).isEmpty();
  }

  @Test
  void verdictsThatTheirClientTakesAtOnceAreWrittenNoMoreThanOnce() {
    List<Answer> heard = new ArrayList<>();
    for (int ms = 0; ms < 5000; ms++) {
      for (int i = 0; i < 20; i++) {
        scenario.inEast.caller().call(update, heard::add);
      }
      scenario.world.runForMs(1);
    }
    scenario.world.runForMs(3000);

    assertThat(heard).filteredOn(Answer.Confirmed.class::isInstance).hasSize(100_000);
    assertThat(archivedBytes).isLessThan(110_000L * PACKED_BYTES);
  }

  /** The smaller results go to the archive, and the larger stay in the header. */
  @ParameterizedTest
  @ValueSource(ints = {8000, 200_000})
  void largeResultsThatComeAllAtOnceFitTheCommitsOfASlowStore(int resultBytes) {
    Request large = built(Requests.addOne("w", resultBytes));
    scenario.partition();
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < 100_000_000 / resultBytes; i++) {
      calls.add(scenario.call(scenario.inEast, large));
    }
    scenario.east.store().slowDown(500);
    scenario.heal();
    scenario.world.runUntil(() -> calls.getLast().size() > 1, 15 * MINUTE_MS);

    assertThat(calls)
        .allMatch(it -> it.getLast() instanceof Answer.Confirmed last && last.result() != null);
  }

  @Test
  void verdictsThatHaveJustLeftStandThoughItsHostDies() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 1000, i -> i % 2 == 0 ? update : doomed);
    scenario.heal();
    scenario.world.runUntil(() -> calls.getLast().size() == 2, 10_000);
    scenario.partition();
    restart(scenario.east);
    scenario.call(scenario.inEast, update);

    // The client's floor has passed them, and the sequencer is out of reach.
    assertThat(scenario.inquire(scenario.inEast, calls.get(1))).isInstanceOf(Answer.Rejected.class);
    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(scenario.inquire(scenario.inEast, calls.get(0)))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.inquire(scenario.inEast, calls.get(1))).isInstanceOf(Answer.Rejected.class);
    assertThat(sum(scenario.inWest)).isEqualTo(501);
  }

  @Test
  void aCopyTurnsNewClientsAwayBeforeItsHeaderOutgrowsABatch() {
    scenario.restartEastWithoutPages();
    List<Answer> heard = updateAsClients(101_000);

    assertThat(heard).filteredOn(Answer.Refused.class::isInstance).hasSize(1000);
    assertThat(sum(scenario.inWest)).isEqualTo(100_000);
  }

  @Test
  void withPagesItTakesThemAllAndItsHeaderStaysSmall() {
    List<Answer> heard = updateAsClients(101_000);

    assertThat(heard).filteredOn(Answer.Confirmed.class::isInstance).hasSize(101_000);
    assertThat(sum(scenario.inWest)).isEqualTo(101_000);
    assertThat(largestCopyBytes).isLessThan(1 << 20);
  }

  @Test
  void anHeirAnswersFromTheArchive() {
    scenario.partition();
    List<List<Answer>> calls = send(scenario.inEast, 5000, i -> i % 1000 == 7 ? doomed : update);
    scenario.inEast.process().kill();
    scenario.heal();
    leave(scenario.east, "west");

    assertThat(scenario.inquire(scenario.inWest, calls.get(3007)))
        .isInstanceOf(Answer.Rejected.class);
    assertConfirmed(scenario.inquire(scenario.inWest, calls.get(3008)), 3009 - 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600})
  void aSequencerThatIsHandedOverWhileItOrdersBesideItsLoopKeepsOneOrder(int afterMs) {
    List<Long> versions = new ArrayList<>();
    for (int ms = 0; ms < 2000; ms += 20) {
      for (int i = 0; i < 600; i++) {
        scenario.inEast.caller().call(update, answer -> noteVersion(answer, versions));
      }
      if (ms == afterMs) {
        scenario.west.nodes().getFirst().requestLeave("east");
      }
      scenario.world.runForMs(20);
    }
    scenario.world.runForMs(20_000);

    assertThat(scenario.west.is(Standing.LEFT)).isTrue();
    assertThat(scenario.cluster.count(HostStats.Event.ORDERED_ASIDE)).isPositive();
    assertThat(versions).isEqualTo(LongStream.rangeClosed(1, 60_000).boxed().toList());
    assertThat(sum(scenario.inEast)).isEqualTo(60_000);
  }

  @Test
  void aSequencerThatOwesMoreVerdictsThanAMessageHoldsIsStillHandedOver() {
    List<SimRegion> far = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d", "e")) {
      far.add(scenario.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20)));
    }
    scenario.world.runForMs(10_000);
    // Three of the seven, so that the directory still has a majority and the leave can begin.
    Set<String> cutOff = Set.of("a", "b", "c");
    List<SimClient> clients = far.stream().limit(cutOff.size()).map(this::connect).toList();
    clients.forEach(client -> scenario.call(client, built(Requests.sum("w"))));
    scenario.world.runForMs(2000);
    SimLinks.Cut deaf = (from, to) -> from.region().equals("west") && cutOff.contains(to.region());
    scenario.cluster.links().add(deaf);
    List<Long> versions = new ArrayList<>();
    for (int i = 0; i < 23; i++) {
      for (SimClient client : clients) {
        client.caller().call(built(Requests.addOne("w", 1 << 20)), it -> noteVersion(it, versions));
      }
    }
    scenario.world.runForMs(3000);
    assertThat(scenario.cluster.count(HostStats.Event.UPDATE_SEQUENCED)).isEqualTo(69);

    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(5000);
    scenario.cluster.links().remove(deaf);
    leave(scenario.west, "east");
    scenario.world.runForMs(10_000);

    assertThat(versions)
        .containsExactlyInAnyOrderElementsOf(LongStream.rangeClosed(1, 69).boxed().toList());
  }

  private List<Answer> updateAsClients(int count) {
    List<Answer> heard = new ArrayList<>();
    for (int client = 1; client <= count; client++) {
      scenario.inEast.caller().call(update, CallId.numbered(client, 1), 0, heard::add);
      if (client % 1000 == 0) {
        scenario.world.runForMs(20);
      }
    }
    scenario.world.runForMs(5000);
    return heard;
  }

  /** Makes the calls, and returns what each has heard and will hear. */
  private List<List<Answer>> send(SimClient client, int count, IntFunction<Request> request) {
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      calls.add(new ArrayList<>(2));
      client.caller().call(request.apply(i), calls.getLast()::add);
      if (i % 1000 == 0) {
        scenario.world.runForMs(10);
      }
    }
    scenario.world.runForMs(1000);
    assertThat(calls).allMatch(it -> it.getFirst() instanceof Answer.Tentative);
    return calls;
  }

  private long sum(SimClient client) {
    Answer answer = scenario.call(client, built(Requests.sum("w").withView(View.LATEST))).getLast();
    return WaywardType.SUM.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private SimClient connect(SimRegion region) {
    SimClient client = region.connect(CallerSettings.defaults());
    scenario.world.runForMs(1000);
    return client;
  }

  private void restart(SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(5000);
  }

  private void leave(SimRegion region, String heir) {
    region.nodes().getFirst().requestLeave(heir);
    assertThat(scenario.world.runUntil(() -> region.is(Standing.LEFT), 30_000)).isTrue();
    region.destroy();
    scenario.world.runForMs(3000);
  }

  private static void noteVersion(Answer answer, List<Long> versions) {
    if (answer instanceof Answer.Confirmed it) {
      versions.add(it.version());
    }
  }

  private static void assertConfirmed(Answer answer, long version) {
    Answer.Confirmed confirmed = (Answer.Confirmed) answer;
    assertThat(confirmed.version()).isEqualTo(version);
    assertThat(confirmed.result()).hasSizeGreaterThan(RESULT_BYTES);
  }

  private static CallId idOf(List<Answer> call) {
    Answer.Tentative first = (Answer.Tentative) call.getFirst();
    return ((UpdateReceipt) Objects.requireNonNull(first.receipt())).id();
  }

  private static Request built(Request request) {
    return TYPE.rebuild(request);
  }

  /** Counts what copies write. */
  private final class Meter implements Commit.Visitor {
    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      return true;
    }

    @Override
    public void write(
        Commit.Operation operation, byte[] bytes, int keyAt, int keyLength, int at, int length) {
      if (bytes[keyAt] == StoreKeys.images(StoreKeys.Role.COPY)[0]) {
        largestCopyBytes = Math.max(largestCopyBytes, length);
      } else if (bytes[keyAt] == StoreKeys.archives()[0] && operation == Commit.Operation.DELETE) {
        archivedPages.remove(ByteBuffer.wrap(bytes, keyAt, keyLength));
      } else if (bytes[keyAt] == StoreKeys.archives()[0]) {
        archivedPages.add(ByteBuffer.wrap(bytes, keyAt, keyLength));
        archivedBytes += length;
      }
    }
  }
}
