package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Entries as JRaft puts them in a request. */
final class EntryCodec {
  private EntryCodec() {}

  static void write(LogEntry entry, AppendEntriesRequest.Builder request) {
    EntryMeta.Builder meta =
        EntryMeta.newBuilder().setTerm(entry.getId().getTerm()).setType(entry.getType());
    if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
      meta.setDataLen(entry.getData().remaining());
      request.setData(request.getData().concat(ByteString.copyFrom(entry.getData().duplicate())));
    } else {
      entry.getPeers().forEach(peer -> meta.addPeers(peer.toString()));
      if (entry.getOldPeers() != null) {
        entry.getOldPeers().forEach(peer -> meta.addOldPeers(peer.toString()));
      }
    }
    request.addEntries(meta);
  }

  static List<LogEntry> read(AppendEntriesRequest request) {
    List<LogEntry> entries = new ArrayList<>();
    ByteBuffer data = request.getData().asReadOnlyByteBuffer();
    for (EntryMeta meta : request.getEntriesList()) {
      LogEntry entry = new LogEntry(meta.getType());
      entry.setId(new LogId(request.getPrevLogIndex() + 1 + entries.size(), meta.getTerm()));
      if (meta.getType() == EntryType.ENTRY_TYPE_DATA) {
        byte[] bytes = new byte[(int) meta.getDataLen()];
        data.get(bytes);
        entry.setData(ByteBuffer.wrap(bytes));
      } else {
        entry.setPeers(SimRaftNode.parse(meta.getPeersList()));
        entry.setOldPeers(SimRaftNode.parse(meta.getOldPeersList()));
      }
      entries.add(entry);
    }
    return entries;
  }
}
