package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of these goes wrong, by a fork or by going back in time, if one safeguard is taken out. */
final class SafeguardsTest {
  private static final int PAGE_FILLING_BYTES = 300_000;
  private static final byte[] CHARTER_KEY = {'c'};

  private final Drill drill = new Drill(1, "tern", 0, "east", "west", "south");

  @TempDir Path folder;

  @Test
  void aSurveyedShardStaysShutOnAHostThatHasNotHeardOfTheLoss() {
    Topology before = drill.cluster.directory().topology();
    byte[] charter = readCharter("south");
    drill.confirm("west", append("ana", 1));
    drill.client("south").caller().call(append("ana", 2).withMoveHere(), _ -> {});
    assertThat(
            drill.world.runUntil(
                () -> drill.cluster.count(HostStats.Event.HANDOVER_STARTED) == 1, 2000))
        .isTrue();
    List<SimLinks.Cut> westAway =
        List.of(drill.silence("west", "south"), drill.silence("south", "west"));
    drill.silence("west", "east");
    drill.silence("east", "west");
    drill.declareLostUnfenced("west");
    drill.restore("east");
    assertThat(drill.confirm("east", append("ana", 3))).containsExactly(3L);

    // The south crashed before its coordinator had saved the news. It starts again and hears
    // only the west, which still offers it the old ana.
    drill.region("south").nodes().forEach(SimNode::crash);
    drill.world.runForMs(1000);
    writeCharter("south", charter);
    drill.staleTopology = before;
    SimLinks.Cut news = drill.silence("east", "south");
    westAway.forEach(drill.cluster.links()::remove);
    drill.region("south").nodes().forEach(SimNode::start);
    drill.world.runForMs(15_000);

    assertThat(drill.region("south").nodes().getFirst().status().topology()).isEqualTo(before);
    assertThat(drill.call("south", append("ana", 4)).getLast()).isInstanceOf(Answer.Refused.class);
    drill.staleTopology = null;
    drill.cluster.links().remove(news);
    drill.world.runForMs(10_000);
    assertThat(drill.confirm("south", append("ana", 5))).containsExactly(3L, 5L);
  }

  /** Both survivors have forgotten the loss in all but their shards, and the west starts again. */
  @Test
  void aBoundShardDoesNotAnswerALostRegionOnAHostThatHasNotHeardOfTheLoss() {
    drill.confirm("west", append("ana", 1));
    Topology before = drill.cluster.directory().topology();
    byte[] east = readCharter("east");
    byte[] south = readCharter("south");
    drill.region("west").nodes().forEach(SimNode::losePower);
    drill.declareLost("west");

    drill.cluster.nodes().forEach(SimNode::crash);
    drill.world.runForMs(1000);
    writeCharter("east", east);
    writeCharter("south", south);
    drill.staleTopology = before;
    drill.cluster.nodes().forEach(SimNode::start);
    drill.world.runForMs(15_000);

    assertThat(drill.cluster.nodes()).allMatch(it -> it.status().topology().equals(before));
    assertThat(drill.call("west", append("ana", 2)).getLast()).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void onceItHearsThatItIsLostItSaysHowToSaveWhatItConfirmed() {
    List<SimLinks.Cut> cuts =
        List.of(
            drill.silence("west", "east", "south"),
            drill.silence("east", "west"),
            drill.silence("south", "west"));
    drill.declareLost("west");
    drill.region("west").nodes().forEach(SimNode::start);
    cuts.forEach(drill.cluster.links()::remove);
    drill.world.runForMs(10_000);

    assertThat(drill.region("west").nodes())
        .allSatisfy(it -> assertThat(it.status().problem()).contains("tern backup --stopped"));
  }

  /** The south's survey takes a trip for each large actor, and the east's is over at once. */
  @Test
  void anActorCannotSlipFromARegionNotYetSurveyedToOneThatHasBeen() {
    List<String> keys =
        IntStream.iterate(100_000, i -> i + 1)
            .mapToObj(i -> "key-" + i)
            .filter(key -> ActorId.of(SingleProbeType.INSTANCE.id(), key).shard() == 0)
            .limit(40)
            .toList();
    String runner = keys.getLast();
    drill.confirm("west", append(runner, 1));
    BackupFolder backup = drill.backUp(folder, "west");
    drill.confirm("south", append(runner, 2).withMoveHere());
    for (String key : keys.subList(0, keys.size() - 1)) {
      drill.confirm("south", SingleProbeRef.Requests.append(key, 0, PAGE_FILLING_BYTES));
    }
    drill.region("west").destroy();
    drill.declareLost("west");

    // After a first try, all hosts know of the restore, and so both surveys begin together.
    SimLinks.Cut away = (from, to) -> from.name().equals("operator") && to.region().equals("south");
    drill.cluster.links().add(away);
    assertThatThrownBy(() -> drill.restore("south", backup)).isInstanceOf(RecoveryFailed.class);
    drill.cluster.links().remove(away);
    drill.world.runForMs(30_000);

    CompletableFuture<Restore.Tally> restore = drill.beginRestore("south", backup);
    drill.world.runForMs(1500);
    drill.confirm("east", append(runner, 3).withMoveHere());
    drill.await(restore);
    drill.world.runForMs(3000);

    assertThat(drill.confirm("south", append(runner, 4))).containsExactly(1L, 2L, 3L, 4L);
    assertThat(drill.confirm("east", append(runner, 5))).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5})
  void aRestoreEndsTheWatchesThatHaveSeenMoreAndNewOnesSeeWhatIsLeft(long updatesSince) {
    List<Request> looks =
        List.of(
            SingleProbeRef.Requests.look("ana"),
            MultiProbeRef.Requests.look("lobby").withView(View.CONFIRMED));
    appendToBoth("west", 1);
    BackupFolder backup = drill.backUp(folder, "west");
    LongStream.of(2, 3).forEach(tag -> appendToBoth("west", tag));
    List<WatchCursor> marks = new ArrayList<>();
    drill
        .client("east")
        .caller()
        .watch(looks.getLast(), WatchCursor.START, change -> marks.add(change.mark()));
    List<List<Answer>> old = looks.stream().map(this::watch).toList();

    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("south", backup);
    LongStream.range(4, 4 + updatesSince).forEach(tag -> appendToBoth("south", tag));
    drill.world.runForMs(10_000);

    old.forEach(heard -> assertThat(versions(heard)).isSorted().endsWith(3L));
    old.forEach(heard -> assertThat(heard.getLast()).isInstanceOf(Answer.Invalid.class));
    looks.forEach(
        look -> assertThat(watch(look)).map(Versions::updatesIn).containsExactly(1 + updatesSince));

    List<Answer> resumed = new ArrayList<>();
    drill
        .client("east")
        .caller()
        .watch(looks.getLast(), marks.getFirst(), change -> resumed.add(change.answer()));
    drill.world.runForMs(2000);
    assertThat(resumed).singleElement().isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aWatchThatHasSeenNothingThatWasLostFollowsTheLeap() {
    appendToBoth("west", 1);
    BackupFolder backup = drill.backUp(folder, "west");
    List<Answer> heard = watch(SingleProbeRef.Requests.look("ana"));

    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("south", backup);
    appendToBoth("south", 2);
    drill.world.runForMs(10_000);

    assertThat(heard.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(Versions.updatesIn(heard.getLast())).isEqualTo(2);
  }

  @Test
  void aScanDoesNotGoOnAcrossARestore() {
    appendToBoth("west", 1);
    StateReader reader =
        new StateReader((query, then) -> drill.region("east").nodes().getFirst().call(query, then));
    String cursor = drill.await(reader.scan(SingleProbeType.INSTANCE, "", true, null)).cursor();

    drill.region("west").destroy();
    drill.declareLost("west");
    drill.restore("south");

    assertThatThrownBy(() -> drill.await(reader.scan(SingleProbeType.INSTANCE, "", true, cursor)))
        .hasMessageContaining("this scan began before a restore");
    String fresh = drill.await(reader.scan(SingleProbeType.INSTANCE, "", true, null)).cursor();
    assertThat(drill.await(reader.scan(SingleProbeType.INSTANCE, "", true, fresh)).progress())
        .isPositive();
  }

  private byte[] readCharter(String region) {
    Store store = storeOf(region);
    Store.Fence fence = fence(store);
    Store.Mark mark = new Store.Mark(Store.SYSTEM_SHARD, fence.epoch(), fence.token(), 0);
    byte[] charter =
        this.<Optional<byte[]>>ask(done -> store.read(mark, CHARTER_KEY, done)).orElseThrow();
    drill.world.runForMs(5000); // The fence has deposed the coordinator.
    return charter;
  }

  private void writeCharter(String region, byte[] charter) {
    Store store = storeOf(region);
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.PUT, CHARTER_KEY, charter, charter.length);
    Output commit = new Output();
    Store.Fence fence = fence(store);
    Commit.addBatch(commit, Store.SYSTEM_SHARD, fence.epoch(), fence.token(), 1, writes);
    assertThat(this.<int[]>ask(done -> store.commit(0, new Commit(commit.toBytes()), done)))
        .isEmpty();
  }

  private Store storeOf(String region) {
    return drill.region(region).store().connect(drill.client(region).process());
  }

  private Store.Fence fence(Store store) {
    return ask(done -> store.fence(Store.SYSTEM_SHARD, 0, done));
  }

  private <T> T ask(Consumer<Consumer<Result<T>>> request) {
    CompletableFuture<Result<T>> result = new CompletableFuture<>();
    request.accept(result::complete);
    return ((Result.Ok<T>) drill.await(result)).value();
  }

  private void appendToBoth(String region, long tag) {
    drill.confirm(region, append("ana", tag));
    drill.confirm(region, MultiProbeRef.Requests.append("lobby", tag, 0));
  }

  private List<Answer> watch(Request query) {
    List<Answer> heard = new ArrayList<>();
    drill.client("east").caller().watch(query, heard::add);
    drill.world.runForMs(2000);
    return heard;
  }

  private static List<Long> versions(List<Answer> heard) {
    return heard.stream()
        .filter(Answer.Confirmed.class::isInstance)
        .map(it -> ((Answer.Confirmed) it).version())
        .toList();
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }
}
