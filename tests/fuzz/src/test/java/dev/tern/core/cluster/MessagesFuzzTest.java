package dev.tern.core.cluster;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.call.Silences;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.fuzz.Decoding;
import dev.tern.store.raft.wire.StoreMessage;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The decoders of the CALL, CLUSTER, RECOVERY, SHARD and STORE protocols. */
final class MessagesFuzzTest {
  /** Each assignment takes nine bytes here, and two tables of all the shards once decoded. */
  static Stream<byte[]> crafted() {
    Output out = new Output();
    Address from = new Address("r", "h", 1, 0);
    new ClusterMessage.Report(
            from,
            null,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            ViewUpdate.NONE,
            Collections.nCopies(1000, Assignment.NONE),
            ClusterMessage.Lease.NONE,
            new ClockReading(1, 1, 0, 1, 0, 1, DateLeaps.NONE.with(1_000_000, 2_000_000)))
        .write(out);
    return Stream.concat(Stream.of(out.toBytes()), deepMessages().map(Decoding::encode));
  }

  /** Those that a fuzzer is slow to spell out for itself. */
  private static Stream<Message> deepMessages() {
    ActorId actor = ActorId.of(1, "k");
    WatchCursor mark = new WatchCursor(1, 2, 3, 4, 5, 6, 7);
    WatchKey question = WatchKey.of(SingleProbeRef.Requests.look("k"));
    ShardMessage pointers =
        new ShardMessage.Bequest(
            0, List.of(), List.of(new ShardMessage.Moved(actor, new Location(1, 2))));
    return Stream.of(
        new CallMessage.Await(1, question, mark),
        new CallMessage.Unwatch(1, 4, new LeasePlace(2, 3)),
        new CallMessage.Renew(
            new Silences(4, List.of(new Silences.Late(1, 5000)), 900, true), new LeasePlace(2, 3)),
        new CallMessage.RollCall(List.of(1L), List.of(2L), List.of(3L)),
        new CallMessage.Change(1, new Answer.Confirmed(1, new byte[1]), mark),
        new RecoveryMessage.Request(1, 1, actor.shard(), new RecoveryRequest.Install(1, pointers)),
        new RecoveryMessage.Request(1, 1, 0, new RecoveryRequest.Propose(Topology.afterFormer(2))),
        new RecoveryMessage.Reply(
            1,
            new RecoveryResponse.Sightings(
                1,
                true,
                List.of(new LocationReport(actor, LocationReport.Kind.COPY, new Location(1, 2))))));
  }

  @MethodSource("crafted")
  @FuzzTest
  void decode(byte[] bytes) {
    Decoding.message(bytes, CallMessage::read);
    Decoding.message(bytes, ClusterMessage::read);
    Decoding.message(bytes, RecoveryMessage::read);
    Decoding.message(bytes, ShardEnvelope::read);
    Decoding.message(bytes, StoreMessage::read);
  }
}
