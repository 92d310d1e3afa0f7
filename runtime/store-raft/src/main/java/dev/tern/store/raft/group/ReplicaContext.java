package dev.tern.store.raft.group;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.log.BackgroundJobs;
import java.util.function.Consumer;

/**
 * One replica's surroundings.
 *
 * @param background for whatever may wait on a disk
 */
record ReplicaContext(
    GroupSettings settings,
    Address self,
    Loop loop,
    Network network,
    BackgroundJobs background,
    RaftLibrary raft,
    ReplicaOwner owner,
    DiskCounters counters,
    ReplicaIncarnations occupants,
    ColdStart coldStart,
    RunRecorder recorder) {
  record Letter(
      String group,
      Address sender,
      Kind kind,
      long id,
      Consumer<Output> body,
      ReplicaIncarnations.Stamp stamp)
      implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.RAFT;
    }

    @Override
    public String toString() {
      return group + " " + kind + " " + id;
    }

    @Override
    public void write(Output message) {
      ChecksummedBytes.write(
          message,
          out -> {
            sender.write(out.writeString(group));
            body.accept(out.writeByte(kind.ordinal()).writeVarLong(id));
          });
      ChecksummedBytes.write(message, stamp::write); // Apart, so that older nodes overlook it.
    }
  }

  ReplicaContext on(Loop other) {
    return new ReplicaContext(
        settings,
        self,
        other,
        network,
        background,
        raft,
        owner,
        counters,
        occupants,
        coldStart,
        recorder);
  }

  boolean send(Address to, Kind kind, long id, Consumer<Output> body) {
    return send(network.peer(to), kind, id, body);
  }

  boolean send(Peer to, Kind kind, long id, Consumer<Output> body) {
    recorder.update();
    ReplicaIncarnations.Stamp stamp = occupants.stamp(kind, coldStart.isPending());
    return to.send(new Letter(settings.name(), self, kind, id, body, stamp));
  }

  /** A start for a series of ids, such that no reply meant for an earlier run can match. */
  long freshId() {
    return loop.random().nextLong(1, 1L << 55);
  }

  long nowMs() {
    return loop.millis();
  }

  int timeoutMs() {
    return settings.electionTimeoutMs();
  }

  /** The time between repeated messages. */
  int tickMs() {
    return timeoutMs() / 8;
  }
}
