package dev.tern.core.cluster;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.api.spi.Output;
import dev.tern.core.call.CallMessage;
import dev.tern.core.link.Envelope;
import dev.tern.core.port.Address;
import dev.tern.fuzz.Decoding;
import dev.tern.store.raft.wire.StoreMessage;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The decoders of the CALL, CLUSTER, SHARD and STORE protocols. */
final class MessagesFuzzTest {
  /** Each assignment takes nine bytes here, and two tables of all the shards once decoded. */
  static Stream<byte[]> crafted() {
    Output out = new Output();
    Address from = new Address("r", "h", 1, 0);
    new ClusterMessage.Report(
            from, null, 0, 0, 0, News.NONE, Collections.nCopies(1000, Assignment.NONE))
        .write(out);
    return Stream.of(out.toBytes());
  }

  @MethodSource("crafted")
  @FuzzTest
  void decode(byte[] bytes) {
    Decoding.message(bytes, CallMessage::read);
    Decoding.message(bytes, ClusterMessage::read);
    Decoding.message(bytes, Envelope::read);
    Decoding.message(bytes, StoreMessage::read);
  }
}
