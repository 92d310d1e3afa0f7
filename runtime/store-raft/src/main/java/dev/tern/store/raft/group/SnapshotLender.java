package dev.tern.store.raft.group;

import dev.tern.core.port.Peer;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the {@link SnapshotCopier}s of other replicas, who ask again if it does not. */
final class SnapshotLender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotLender.class);
  private static final int MOST_READS = 8;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private int reads;

  SnapshotLender(ReplicaContext context, ReplicaStorage disk) {
    this.context = context;
    this.disk = disk;
  }

  void answer(RaftEnvelope question) {
    SnapshotPiece.Wanted wanted = SnapshotPiece.Wanted.read(question.body());
    Peer asker = question.replyTo();
    long id = question.id();
    if (reads < MOST_READS) {
      reads++;
      context
          .background()
          .execute(
              () -> {
                SnapshotPiece piece = read(wanted);
                context.loop().execute(() -> reply(asker, id, piece));
              });
    }
  }

  private void reply(Peer asker, long id, @Nullable SnapshotPiece piece) {
    reads--;
    if (piece != null) {
      context.send(asker, Kind.PIECE, id, piece::write);
    }
  }

  /** The newest snapshot is deleted a moment before the next is known here. */
  private @Nullable SnapshotPiece read(SnapshotPiece.Wanted wanted) {
    try {
      Path folder =
          SnapshotManifest.folder(disk.snapshots, SnapshotManifest.newestIndex(disk.snapshots));
      byte[] manifest = Files.readAllBytes(SnapshotManifest.manifest(folder));
      if (!(SnapshotManifest.parse(manifest) instanceof SnapshotManifest snapshot)) {
        return null;
      }
      return Objects.equals(snapshot.checksums().get(wanted.name()), wanted.checksum())
          ? chunkOf(SnapshotManifest.machineFiles(folder).resolve(wanted.name()), wanted.offset())
          : new SnapshotPiece.Manifest(manifest);
    } catch (IOException e) {
      LOG.debug("Group {} has no snapshot to lend: {}", context.settings().name(), e.toString());
      return null;
    }
  }

  private SnapshotPiece chunkOf(Path file, long offset) throws IOException {
    long mostBytes =
        Math.min(RaftRpcServer.NEAR_CHUNK_BYTES, context.settings().snapshotLogBytes() / 16);
    try (FileChannel channel = FileChannel.open(file)) {
      long leftBytes = channel.size() - offset;
      ByteBuffer chunk = ByteBuffer.allocate((int) Math.clamp(leftBytes, 0, mostBytes));
      while (chunk.hasRemaining()) {
        if (channel.read(chunk, offset + chunk.position()) < 0) {
          throw new IOException(file + " has shrunk");
        }
      }
      return new SnapshotPiece.Chunk(chunk.array(), leftBytes <= mostBytes);
    }
  }
}
