package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The barriers of A, which leads in term 4 and has announced that entry 90 is committed. */
class ReadIndexTest {
  private static final Address A = at(1);
  private static final Address B = at(2);
  private static final Address C = at(3);
  private static final Address D = at(4);

  private final List<ReplicaResult> outcomes = new ArrayList<>();
  private GroupMembers roster = GroupMembers.of(List.of(A, B, C));
  private long appliedIndex = 90;
  private final ReadIndex barriers =
      new ReadIndex(context(), () -> 4, index -> appliedIndex >= index, () -> roster, () -> 90);

  @Test
  void aMemberThatKnowsALaterTermConfirmsNothing() {
    long round = begin();

    barriers.confirm(B, round, 5);
    assertThat(outcomes).isEmpty();

    barriers.confirm(C, round, 4);
    assertThat(outcomes).containsExactly(LeaderOperations.DONE);
  }

  @Test
  void aBarrierWaitsUntilWhatWasAnnouncedIsApplied() {
    appliedIndex = 89;
    barriers.confirm(B, begin(), 4);
    assertThat(outcomes).isEmpty();

    appliedIndex = 90;
    barriers.release();
    assertThat(outcomes).containsExactly(LeaderOperations.DONE);
  }

  @Test
  void duringAChangeAMajorityOfTheFormerMembersMustConfirmToo() {
    roster = new GroupMembers(List.of(A, B, D), List.of(A, B, C));
    long round = begin();

    barriers.confirm(D, round, 4);
    assertThat(outcomes).isEmpty();

    barriers.confirm(C, round, 4);
    assertThat(outcomes).containsExactly(LeaderOperations.DONE);
  }

  private long begin() {
    barriers.add(4, outcomes::add);
    barriers.flush();
    return barriers.round();
  }

  private static ReplicaContext context() {
    World world = new World(1);
    SimProcess process = new SimProcess(world, A.region(), "a", SimProcess.Role.NODE);
    Loop loop = process.newLoop();
    ReplicaIncarnations occupants = new ReplicaIncarnations(A, loop);
    ColdStart coldStart = new ColdStart();
    return new ReplicaContext(
        GroupSettings.joining("test", Path.of("unused"), List.of(A)),
        A,
        loop,
        new SimNetwork(world, new SimLinks(world)).bind(process, A),
        BackgroundJobs.threads(),
        RaftLibrary.JRAFT,
        ReplicaOwner.NONE,
        new DiskCounters(),
        occupants,
        coldStart,
        new RunRecorder(MachineMemory.NONE, "test", occupants, coldStart));
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
