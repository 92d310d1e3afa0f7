package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.log.BackgroundJobs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** All of a node's replicas, sharing one loop and its connections. Call it on that loop. */
public final class Replicas {
  private final Loop loop;
  private final Network network;
  private final Address self;
  private final boolean guarded;
  private final Map<String, GuardedReplica> groups = new HashMap<>();
  private final RaftLibrary raft;
  private final BackgroundJobs background;
  private final MachineMemory memory;
  private final ReplicaOwner owner;

  /**
   * @param self the address at which the other members reach this loop
   */
  public Replicas(Loop loop, Network network, Address self) {
    this(loop, network, self, true);
  }

  public Replicas(
      Loop loop,
      Network network,
      Address self,
      RaftLibrary raft,
      BackgroundJobs background,
      MachineMemory memory,
      ReplicaOwner owner) {
    this(loop, network, self, raft, background, memory, owner, true);
  }

  Replicas(Loop loop, Network network, Address self, boolean guarded) {
    this(
        loop,
        network,
        self,
        RaftLibrary.JRAFT,
        BackgroundJobs.threads(),
        MachineMemory.NONE,
        ReplicaOwner.NONE,
        guarded);
  }

  private Replicas(
      Loop loop,
      Network network,
      Address self,
      RaftLibrary raft,
      BackgroundJobs background,
      MachineMemory memory,
      ReplicaOwner owner,
      boolean guarded) {
    this.memory = memory;
    this.owner = owner;
    this.raft = raft;
    this.background = background;
    this.loop = loop;
    this.network = network;
    this.self = self;
    this.guarded = guarded;
    network.listen(Protocol.RAFT, this::receive);
    network.onDisconnect(peer -> groups.values().forEach(group -> group.disconnected(peer)));
  }

  /**
   * Starts this node's replica of a group, and returns at once.
   *
   * @param opener called in the background, and again whenever the replica reopens
   */
  public Replica open(GroupSettings settings, ReplicatedStateMachine.Opener opener) {
    GuardedReplica former = groups.get(settings.name());
    if (former != null && !former.stopped().isDone()) {
      throw new IllegalStateException("the group " + settings.name() + " is open; stop it first");
    }
    ReplicaIncarnations occupants = new ReplicaIncarnations(self, loop);
    ColdStart coldStart = new ColdStart();
    GuardedReplica replica =
        new GuardedReplica(
            new ReplicaContext(
                settings,
                self,
                loop,
                network,
                background,
                raft,
                owner,
                new DiskCounters(),
                occupants,
                coldStart,
                new RunRecorder(memory, settings.name(), occupants, coldStart)),
            opener,
            guarded);
    groups.put(settings.name(), replica);
    replica.tick();
    return replica;
  }

  /** Stops every replica. The loop must run until the result completes. */
  public CompletableFuture<Void> stop() {
    List<CompletableFuture<Void>> stops = groups.values().stream().map(Replica::stop).toList();
    return CompletableFuture.allOf(stops.toArray(CompletableFuture<?>[]::new));
  }

  private void receive(Peer from, Input message) {
    RaftEnvelope envelope = RaftEnvelope.read(from, message);
    GuardedReplica group = groups.get(envelope.group());
    if (group != null && !group.stopped().isDone()) {
      group.receive(envelope);
    } else if (envelope.kind() == RaftEnvelope.Kind.NEEDED) {
      owner.needed(
          envelope.group(),
          envelope.body().readList(Address::read),
          LogPosition.read(envelope.body()));
    } else if (envelope.kind() == RaftEnvelope.Kind.QUESTION
        && owner.standingWithoutReplica(envelope.group()) instanceof ReplicaStatus standing) {
      envelope
          .replyTo()
          .send(
              new ReplicaContext.Letter(
                  envelope.group(),
                  self,
                  RaftEnvelope.Kind.ANSWER,
                  envelope.id(),
                  standing::write,
                  ReplicaIncarnations.Stamp.NONE));
    }
  }
}
