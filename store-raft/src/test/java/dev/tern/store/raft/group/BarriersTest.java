package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.guard.Roster;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.log.Background;
import dev.tern.testkit.world.Internet;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The barriers of A, which leads in term 4 and has announced that entry 90 is committed. */
class BarriersTest {
  private static final Address A = at(1);
  private static final Address B = at(2);
  private static final Address C = at(3);
  private static final Address D = at(4);

  private final List<Outcome> outcomes = new ArrayList<>();
  private Roster roster = Roster.of(List.of(A, B, C));
  private long appliedIndex = 90;
  private final Barriers barriers =
      new Barriers(wire(), () -> 4, index -> appliedIndex >= index, () -> roster, () -> 90);

  @Test
  void aMemberThatKnowsALaterTermConfirmsNothing() {
    long round = begin();

    barriers.confirm(B, round, 5);
    assertThat(outcomes).isEmpty();

    barriers.confirm(C, round, 4);
    assertThat(outcomes).containsExactly(Leadership.DONE);
  }

  @Test
  void aBarrierWaitsUntilWhatWasAnnouncedIsApplied() {
    appliedIndex = 89;
    barriers.confirm(B, begin(), 4);
    assertThat(outcomes).isEmpty();

    appliedIndex = 90;
    barriers.release();
    assertThat(outcomes).containsExactly(Leadership.DONE);
  }

  @Test
  void duringAChangeAMajorityOfTheFormerMembersMustConfirmToo() {
    roster = new Roster(List.of(A, B, D), List.of(A, B, C));
    long round = begin();

    barriers.confirm(D, round, 4);
    assertThat(outcomes).isEmpty();

    barriers.confirm(C, round, 4);
    assertThat(outcomes).containsExactly(Leadership.DONE);
  }

  private long begin() {
    barriers.add(4, outcomes::add);
    barriers.flush();
    return barriers.round();
  }

  private static Wire wire() {
    World world = new World(1);
    SimProcess process = new SimProcess(world, A.region(), "a", SimProcess.Role.NODE);
    Loop loop = process.newLoop();
    return new Wire(
        GroupSettings.joining("test", Path.of("unused"), List.of(A)),
        A,
        loop,
        new Internet(world, new Links(world)).bind(process, A),
        Background.threads(),
        RaftLibrary.JRAFT,
        ReplicaOwner.NONE,
        new DiskCounters(),
        new Occupants(A, loop));
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
