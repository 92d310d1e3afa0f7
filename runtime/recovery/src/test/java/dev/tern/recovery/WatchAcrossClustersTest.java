package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup is restored into a new cluster, and then an earlier one, whose epochs are lower. */
final class WatchAcrossClustersTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aWatchThatLostNothingGoesOn(boolean multi, boolean oldToken) {
    Drill first = new Drill(1, "tern", 0, "east");
    first.confirm("east", append(multi, 1));
    BackupFolder earlier = first.backUpAtOnce(root.resolve("earlier"));
    first.cluster.nodes().forEach(SimNode::crash);
    first.cluster.nodes().forEach(SimNode::start);
    first.world.runForMs(20_000);
    Drill second = new Drill(2, "tern-2", 1, "east");
    second.restore("east", first.backUpAtOnce(root.resolve("later")));
    WatchCursor mark = watch(second, multi, WatchCursor.START).getLast().mark();
    Drill third = new Drill(3, "tern-3", 1, "east");
    third.restore("east", earlier);

    String token = oldToken ? tokenOfWireFormat8(mark) : mark.token();
    List<Change> changes = watch(third, multi, WatchCursor.parse(token));
    third.confirm("east", append(multi, 2));
    third.world.runForMs(5000);

    assertThat(changes).isNotEmpty();
    assertThat(changes.getLast().mark().epoch()).isLessThan(mark.epoch());
    assertThat(changes.getLast().answer()).isInstanceOf(Answer.Confirmed.class);
    assertThat(Versions.updatesIn(changes.getLast().answer())).isEqualTo(2);
  }

  private static String tokenOfWireFormat8(WatchCursor mark) {
    Output out = new Output().writeVarLong(mark.version()).writeVarLong(mark.region());
    out.writeVarLong(mark.epoch()).writeVarLong(mark.serial()).writeVarLong(mark.restores());
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(out.writeLong(mark.digest()).toBytes());
  }

  private static Request append(boolean multi, long tag) {
    return multi
        ? MultiProbeRef.Requests.append("ana", tag, 0)
        : SingleProbeRef.Requests.append("ana", tag, 0);
  }

  private static List<Change> watch(Drill in, boolean multi, WatchCursor after) {
    List<Change> changes = new ArrayList<>();
    Request look = multi ? MultiProbeRef.Requests.look("ana") : SingleProbeRef.Requests.look("ana");
    in.client("east").caller().watch(look, after, changes::add);
    in.world.runForMs(5000);
    return changes;
  }
}
