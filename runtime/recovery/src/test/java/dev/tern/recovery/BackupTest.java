package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that changes while it is being read. Large actors make the reading take many trips. */
final class BackupTest {
  private static final int PAGE_FILLING_BYTES = 300_000;

  private final Drill drill = new Drill(1, "tern", 0, "east", "west");
  private final List<String> keys =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "key-" + i)
          .filter(key -> ActorId.of(SingleProbeType.INSTANCE.id(), key).shard() == 0)
          .limit(6)
          .toList();

  @TempDir Path parent;

  @BeforeEach
  void fillTheFirstShardInTheWest() {
    keys.forEach(
        key -> drill.confirm("west", SingleProbeRef.Requests.append(key, 0, PAGE_FILLING_BYTES)));
  }

  @Test
  void anActorsStateAndOutcomesAreOfOneInstant() {
    CompletableFuture<BackupManifest> backup = begin();
    List<Request> updates = new ArrayList<>();
    for (long tag = 1; tag <= 100; tag++) {
      updates.add(append(tag).withIdempotencyKey("update-" + tag));
      drill.confirm("west", updates.getLast());
      drill.world.runForMs(20);
    }

    Drill next = restored(backup);

    updates.forEach(retry -> next.confirm("east", retry));
    assertThat(next.confirm("east", append(101)))
        .isEqualTo(LongStream.rangeClosed(0, 101).boxed().toList());
  }

  @Test
  void aShardThatIsNeverQuietIsBackedUp() {
    long tag = 1;
    drill.confirm("west", append(tag));
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder());
    while (!backup.isDone()) {
      drill.confirm("west", append(++tag));
      drill.world.runForMs(30);
    }

    assertThat(restored(backup).confirm("east", append(-1))).startsWith(0L, 1L).endsWith(-1L);
  }

  @Test
  void anActorThatMovesToARegionAlreadyReadIsFoundThere() {
    CompletableFuture<BackupManifest> backup = begin();
    drill.confirm("east", append(1).withMoveHere());

    assertThat(restored(backup).confirm("east", append(2))).startsWith(0L).endsWith(2L);
  }

  @Test
  void anActorThatMovesToARegionThatJoinedMeanwhileIsFoundThere() {
    SimLinks.Cut delay = (from, to) -> from.name().equals("operator") && to.region().equals("west");
    CompletableFuture<BackupManifest> backup = begin();
    drill.cluster.links().add(delay);
    drill.rejoin("north");
    drill.confirm("north", append(1).withMoveHere());
    drill.world.runForMs(1000);
    drill.cluster.links().remove(delay);

    assertThat(restored(backup).confirm("east", append(2))).startsWith(0L).endsWith(2L);
  }

  /** Returns as the first shard begins to be read. */
  private CompletableFuture<BackupManifest> begin() {
    CompletableFuture<BackupManifest> backup = drill.beginBackup(folder());
    assertThat(drill.world.runUntil(() -> Files.exists(folder().path()), 5000)).isTrue();
    return backup;
  }

  private Drill restored(CompletableFuture<BackupManifest> backup) {
    Drill next = new Drill(2, "tern-2", drill.await(backup).topology().regions().size(), "east");
    next.restore("east", folder());
    return next;
  }

  private BackupFolder folder() {
    return new BackupFolder(parent.resolve("backup"));
  }

  private Request append(long tag) {
    return SingleProbeRef.Requests.append(keys.getFirst(), tag, 0);
  }
}
