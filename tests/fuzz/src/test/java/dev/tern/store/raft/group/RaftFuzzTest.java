package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.fuzz.Decoding;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;

/** The decoders of the RAFT protocol: the envelope, and the bodies that it carries. */
final class RaftFuzzTest {
  @FuzzTest
  void decode(byte[] bytes) {
    byte[] sealed = ChecksummedBytes.write(new Output(), out -> out.writeRaw(bytes)).toBytes();
    Decoding.bounded(bytes.length, () -> open(bytes));
    Decoding.bounded(bytes.length, () -> open(sealed));
  }

  private static Object open(byte[] message) {
    RaftEnvelope envelope = RaftEnvelope.read(_ -> true, new Input(message));
    Input body = envelope.body();
    return switch (envelope.kind()) {
      case ANSWER -> {
        ReplicaStatus.read(body);
        body.readBoolean();
        yield ReplicaHistory.read(body);
      }
      case SALVAGE -> LogPosition.read(body);
      case APPEND -> {
        TermHistory.read(body);
        yield Protobufs.parseInPlace(RpcRequests.AppendEntriesRequest.parser(), body);
      }
      case VOTE -> {
        TermHistory.read(body);
        yield Protobufs.parse(RpcRequests.RequestVoteRequest.parser(), body);
      }
      case TIMEOUT_NOW -> Protobufs.parse(RpcRequests.TimeoutNowRequest.parser(), body);
      case INSTALL_SNAPSHOT -> {
        TermHistory.read(body);
        yield Protobufs.parse(RpcRequests.InstallSnapshotRequest.parser(), body);
      }
      case GET_FILE -> Protobufs.parse(RpcRequests.GetFileRequest.parser(), body);
      case RESPONSE -> Protobufs.parse(RpcRequests.AppendEntriesResponse.parser(), body);
      case ERROR -> Protobufs.parse(RpcRequests.ErrorResponse.parser(), body);
      default -> envelope;
    };
  }
}
