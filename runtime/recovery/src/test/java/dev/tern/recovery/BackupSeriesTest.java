package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateQuery;
import dev.tern.core.data.StateReader;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupSeriesTest {
  private final Drill drill = new Drill(1, "tern", 0, "east");
  @TempDir Path root;

  @Test
  void theLatestAreKeptAndSortLastThoughTheClockWasAhead() {
    List<Long> taken = new ArrayList<>();
    for (String day : List.of("2099-01-01", "2027-01-01", "2027-01-02")) {
      drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
      taken.addFirst(add(day, 2).id());

      assertThat(new BackupSeries(root).list())
          .map(it -> it.folder().verify().id())
          .isEqualTo(taken.stream().limit(2).toList());
    }
  }

  @Test
  void anIncrementHoldsADeletedActorOnlyUntilItIsErased() {
    ActorId ana = ActorId.of(SingleProbeType.INSTANCE.id(), "ana");
    String neighbour =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "key-" + i)
            .filter(key -> ActorId.of(ana.type(), key).shard() == ana.shard())
            .findFirst()
            .orElseThrow();
    drill.confirm("east", SingleProbeRef.Requests.append(neighbour, 1, 10_000));
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    add("2027-01-01", 1);
    StateReader reader =
        new StateReader((query, then) -> drill.region("east").nodes().getFirst().call(query, then));

    drill.await(
        reader.call(
            Request.of(
                new StateQuery(SingleProbeType.INSTANCE, StateQuery.ERASE), "ana", new byte[0])));
    add("2027-01-02", 1);
    assertThat(new BackupSeries(root).list()).singleElement().matches(it -> it.holds(ana));

    assertThat(drill.await(ErasureStep.take(reader, SingleProbeType.INSTANCE, "ana")).left())
        .isEmpty();
    add("2027-01-03", 1);
    assertThat(new BackupSeries(root).list()).singleElement().matches(it -> !it.holds(ana));
  }

  private BackupManifest add(String day, int keep) {
    return new BackupSeries(root)
        .add(
            Instant.parse(day + "T00:00:00Z"),
            keep,
            it -> drill.await(drill.beginBackup(it)),
            _ -> {});
  }
}
