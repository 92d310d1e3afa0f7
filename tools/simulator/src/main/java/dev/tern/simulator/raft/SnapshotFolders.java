package dev.tern.simulator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's {@code SnapshotExecutor} and its files. A snapshot is written or fetched into {@code
 * temp} and renamed, and the one before it is deleted once no follower is fetching it.
 */
final class SnapshotFolders {
  private static final String PREFIX = "snapshot_";
  private static final String LISTING = "__raft_snapshot_meta";

  private record Download(
      InstallSnapshotRequest request, RpcRequestClosure done, Queue<String> missing) {}

  private final SimRaftNode node;
  private final Path root;
  private final Path temp;
  private final List<Long> lent = new ArrayList<>();
  private long newestIndex;
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private @Nullable Download download;
  private boolean loading;

  SnapshotFolders(SimRaftNode node, Path root) {
    this.node = node;
    this.root = root;
    temp = root.resolve("temp");
  }

  boolean loadNewest() {
    try {
      DurableFolders.delete(temp);
      for (Path folder : DurableFolders.list(root)) {
        String name = folder.getFileName().toString();
        if (name.startsWith(PREFIX)) {
          replaceNewest(Long.parseLong(name.substring(PREFIX.length())));
        }
      }
      return newestIndex == 0 || load(readListing(folder(newestIndex)).getMeta());
    } catch (IOException e) {
      return false;
    }
  }

  private boolean load(SnapshotMeta meta) {
    if (!node.machine.load(new SnapshotView.Reader(folder(meta.getLastIncludedIndex())), meta)) {
      return false;
    }
    node.log.setSnapshot(meta);
    node.noteMembers();
    return true;
  }

  void save(Closure done) {
    if (!node.state.isActive() || isDownloading() || !saved.isDone()) {
      node.answer(done, RaftError.EBUSY, "Is stopped, or busy with another snapshot.");
    } else if (node.machine.applied().getIndex() == node.log.snapshotIndex()) {
      node.answer(done, RaftError.SUCCESS, "");
    } else {
      saved = new CompletableFuture<>();
      node.machine.tell(machine -> write(machine, done));
    }
  }

  private void write(StateMachine machine, Closure done) {
    LogId applied = node.machine.applied();
    ConfigurationEntry members = node.log.configurationAt(applied.getIndex());
    SnapshotMeta.Builder meta = SnapshotMeta.newBuilder();
    meta.setLastIncludedIndex(applied.getIndex()).setLastIncludedTerm(applied.getTerm());
    members.getConf().forEach(peer -> meta.addPeers(peer.toString()));
    members.getOldConf().forEach(peer -> meta.addOldPeers(peer.toString()));
    SnapshotView.Writer writer = new SnapshotView.Writer(temp, meta.build());
    try {
      emptyTemp();
    } catch (IOException e) {
      endSave(writer, new Status(RaftError.EIO, "%s", e), done);
      return;
    }
    machine.onSnapshotSave(
        writer, status -> node.library.threads().execute(() -> endSave(writer, status, done)));
  }

  private void endSave(SnapshotView.Writer writer, Status status, Closure done) {
    RaftError outcome = status.getRaftError();
    try {
      if (status.isOk()) {
        LocalSnapshotPbMeta.Builder listing = LocalSnapshotPbMeta.newBuilder();
        writer.listFiles().forEach(name -> listing.addFilesBuilder().setName(name));
        byte[] type = LocalSnapshotPbMeta.getDescriptor().getFullName().getBytes(UTF_8);
        byte[] body = listing.setMeta(writer.getCurrentMeta()).build().toByteArray();
        Output out = new Output().writeInt(type.length).writeRaw(type);
        writeFile(LISTING, out.writeInt(body.length).writeRaw(body).toBytes());
        publish(writer.getCurrentMeta());
        node.log.setSnapshot(writer.getCurrentMeta());
        node.library.world().count("raft: a snapshot was saved");
      } else {
        DurableFolders.delete(temp);
      }
    } catch (IOException e) {
      outcome = RaftError.EIO;
    }
    if (outcome == RaftError.EIO) {
      node.failSoon("Fail to save snapshot.");
    }
    saved.complete(null);
    node.answer(done, outcome, "Fail to do snapshot.");
  }

  void awaitSave() {
    node.library.threads().await(saved);
  }

  /** The newest snapshot, which is kept until it is given back. */
  @Nullable SnapshotMeta lend() {
    try {
      SnapshotMeta meta = readListing(folder(newestIndex)).getMeta();
      lent.add(meta.getLastIncludedIndex());
      return meta;
    } catch (IOException e) {
      node.failSoon("Fail to open snapshot");
      return null;
    }
  }

  void giveBack(long index) {
    lent.remove(Long.valueOf(index));
    deleteIfUnused(index);
  }

  Message read(GetFileRequest request) {
    try {
      byte[] bytes =
          Files.readAllBytes(folder(request.getReaderId()).resolve(request.getFilename()));
      return GetFileResponse.newBuilder().setEof(true).setData(ByteString.copyFrom(bytes)).build();
    } catch (IOException e) {
      return SimRaftNode.error(RaftError.EIO);
    }
  }

  boolean isDownloading() {
    return download != null || loading;
  }

  @Nullable Message install(InstallSnapshotRequest request, RpcRequestClosure done) {
    if (!saved.isDone() || isDownloading()) {
      return SimRaftNode.error(RaftError.EBUSY);
    }
    if (request.getMeta().getLastIncludedIndex() <= node.log.snapshotIndex()) {
      return installed(request);
    }
    try {
      emptyTemp();
    } catch (IOException e) {
      return SimRaftNode.error(RaftError.EIO);
    }
    download = new Download(request, done, new ArrayDeque<>(List.of(LISTING)));
    fetch(download);
    return null;
  }

  private void fetch(Download from) {
    GetFileRequest.Builder request = GetFileRequest.newBuilder().setOffset(0);
    request.setReaderId(from.request().getMeta().getLastIncludedIndex());
    node.call(
        PeerId.parsePeer(from.request().getServerId()),
        request.setFilename(from.missing().element()).setCount(Integer.MAX_VALUE).build(),
        reply -> {
          if (download == from && !(reply instanceof GetFileResponse file && keep(from, file))) {
            interruptDownload();
          }
        });
  }

  private boolean keep(Download from, GetFileResponse file) {
    SnapshotMeta meta = from.request().getMeta();
    try {
      String name = from.missing().remove();
      writeFile(name, file.getData().toByteArray());
      if (name.equals(LISTING)) {
        readListing(temp).getFilesList().forEach(listed -> from.missing().add(listed.getName()));
      }
      if (!from.missing().isEmpty()) {
        fetch(from);
        return true;
      }
      publish(meta);
    } catch (IOException e) {
      return false;
    }
    download = null;
    loading = true;
    node.library.onDelicateStep().run();
    node.machine.tell(
        _ -> {
          boolean loaded = load(meta);
          loading = false;
          node.library.world().count("raft: a snapshot was installed");
          from.done()
              .sendResponse(loaded ? installed(from.request()) : SimRaftNode.error(RaftError.EIO));
        });
    return true;
  }

  void interruptDownload() {
    if (download != null) {
      node.library.world().count("raft: fetching a snapshot was cut short");
      download.done().sendResponse(SimRaftNode.error(RaftError.ECANCELED));
      download = null;
    }
  }

  private static Message installed(InstallSnapshotRequest request) {
    return InstallSnapshotResponse.newBuilder().setTerm(request.getTerm()).setSuccess(true).build();
  }

  private void emptyTemp() throws IOException {
    DurableFolders.delete(temp);
    Files.createDirectories(temp);
  }

  private void writeFile(String name, byte[] bytes) throws IOException {
    Path file = temp.resolve(name);
    Files.createDirectories(file.getParent());
    DurableFolders.sync(Files.write(file, bytes));
  }

  private void publish(SnapshotMeta meta) throws IOException {
    long index = meta.getLastIncludedIndex();
    if (index != newestIndex) {
      DurableFolders.sync(temp);
      DurableFolders.delete(folder(index));
      Files.move(temp, folder(index));
      DurableFolders.sync(root);
      replaceNewest(index);
    }
  }

  private void replaceNewest(long index) {
    long older = Math.min(index, newestIndex);
    newestIndex = Math.max(index, newestIndex);
    deleteIfUnused(older);
  }

  private void deleteIfUnused(long index) {
    try {
      if (index != newestIndex && !lent.contains(index)) {
        DurableFolders.delete(folder(index));
      }
    } catch (IOException e) {
      node.trace("leaves snapshot " + index + " for its next start: " + e);
    }
  }

  private Path folder(long index) {
    return root.resolve(PREFIX + index);
  }

  private static LocalSnapshotPbMeta readListing(Path folder) throws IOException {
    try {
      Input in = new Input(Files.readAllBytes(folder.resolve(LISTING)));
      in.skip(in.readInt());
      return LocalSnapshotPbMeta.parseFrom(in.readRaw(in.readInt()));
    } catch (Malformed e) {
      throw new IOException("the listing in " + folder + " is damaged", e);
    }
  }
}
