package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ana is backed up and erased in east, which is the only region. Others join later. */
final class LateRegionErasuresTest {
  private static final ActorType<?> TYPE = SingleProbeType.INSTANCE;
  private static final ActorId ANA = ActorId.of(TYPE.id(), "ana");

  private final Drill drill = new Drill(1, "tern", 0, "east");
  private final ActorRow before;
  private final BackupFolder backup;

  LateRegionErasuresTest(@TempDir Path root) {
    drill.confirm("east", SingleProbeRef.Requests.append("ana", 1, 0));
    before = ana();
    backup = drill.backUpAtOnce(root.resolve("before"));
  }

  /** The record is as disk format 8 left it, so that nothing but the move takes it along. */
  @Test
  void herMarkTakesTheErasureWhereverItMoves() {
    drill.erase(TYPE, "ana");
    drill.region("east").store().remove(ANA.shard(), ShardFlags.Flag.ERASURES.key());
    drill.deploy(TYPE, MultiProbeType.INSTANCE);
    drill.rejoin("west");
    Request login = SingleProbeRef.Requests.append("ana", 2, 0).withMoveHere();
    assertThat(drill.call("west", login).getFirst()).isInstanceOf(Answer.Rejected.class);
    drill.world.runForMs(3000);
    assertThat(ShardBackup.of(drill.region("west").store().stored(ANA.shard())).sightings())
        .anyMatch(it -> it.actor().equals(ANA) && it.holdsState());

    Request undelete = new StateRestore(TYPE).request(ana(), before, ana().version());

    assertThatThrownBy(() -> drill.await(drill.reader().call(undelete)))
        .hasMessageContaining("that is final");
  }

  @Test
  void theRestoreOfHerRegionAsksForTheListAndKeepsHerOutWithoutIt() {
    drill.erase(TYPE, "ana");
    drill.rejoin("west");
    drill.rejoin("south");
    drill.world.runForMs(20_000);
    drill.region("east").destroy();
    RecoveryClient envoy = drill.envoyIn("west");
    drill.await(LostRegions.declare(envoy, "east", drill::powerOff));
    drill.world.runForMs(2000);

    assertThatThrownBy(() -> restore(envoy, true)).hasMessageContaining("--without-erasures");
    restore(envoy, false);

    assertThat(drill.call("south", SingleProbeRef.Requests.look("ana")).getFirst())
        .isInstanceOf(Answer.Rejected.class);
  }

  private void restore(RecoveryClient envoy, boolean needsList) {
    List<Restore.Source> sources = List.of(Restore.Source.verified(backup));
    Restore restore = new Restore(envoy, "tern", sources, "west", Set.of());
    drill.await(restore.heeding(ErasureList::beside, needsList).run(_ -> {}));
    drill.world.runForMs(3000);
  }

  private ActorRow ana() {
    return drill.await(drill.reader().get(TYPE, "ana", true));
  }
}
