package dev.tern.store.raft.group;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The term and the vote. JRaft sets them under the lock that heartbeats need, so they are fsynced
 * in the background, and no vote may be sent or counted before {@link #saved} completes.
 */
final class HardState implements RaftMetaStorage {
  static final long DAMAGED = -1;

  private static final Logger LOG = LoggerFactory.getLogger(HardState.class);
  private static final String FILE = "ballot";

  private final Path folder;
  private final Path file;
  private final Executor background;
  private final Consumer<IOException> onFailure;
  private volatile long term;
  private PeerId votedFor = PeerId.emptyPeer();
  private boolean dirty;
  private volatile long changes;
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);

  HardState(Path folder, Executor background, Consumer<IOException> onFailure) throws IOException {
    this.folder = folder;
    this.file = folder.resolve(FILE);
    this.background = background;
    this.onFailure = onFailure;
    long stored = storedTerm(folder);
    if (stored == DAMAGED) {
      LOG.warn("{} is damaged; the other members will tell the term", file);
    }
    term = Math.max(stored, 0);
  }

  /** The term in a replica's folder, 0 if it has none, or {@link #DAMAGED}. */
  static long storedTerm(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    try {
      return Files.exists(file)
          ? ChecksummedBytes.open(new Input(UncachedFile.readAll(file))).readVarLong()
          : 0;
    } catch (Malformed e) {
      return DAMAGED;
    }
  }

  /** Reads the file, and writes it anew if it is damaged. Returns whether it had to. */
  boolean scrub() throws IOException {
    long changesBefore = changes;
    boolean settled = saved().isDone();
    boolean damaged = storedTerm(folder) == DAMAGED;
    synchronized (this) {
      // A write under way makes it look damaged, and mends it if it is.
      return damaged && settled && changes == changesBefore && setTermAndVotedFor(term, votedFor);
    }
  }

  /** Moves up to a term in which this replica may already have voted, and so must not again. */
  synchronized void resume(long learnedTerm, PeerId self) {
    term = Math.max(term, learnedTerm);
    votedFor = self;
  }

  /** Completes once all that has been set so far is on disk. */
  synchronized CompletableFuture<Void> saved() {
    return saved;
  }

  @Override
  public synchronized boolean setTermAndVotedFor(long newTerm, PeerId peer) {
    term = newTerm;
    votedFor = peer;
    changes++;
    if (!dirty) {
      dirty = true;
      saved = saved.thenRunAsync(this::save, background);
    }
    return true;
  }

  private void save() {
    Output out = new Output();
    synchronized (this) {
      dirty = false;
      ChecksummedBytes.write(out, body -> body.writeVarLong(term).writeString(votedFor.toString()));
    }
    boolean fresh = !Files.exists(file);
    // Written in place, for one fsync. A torn ballot is one more kind of old disk.
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      for (ByteBuffer bytes = ByteBuffer.wrap(out.toBytes()); bytes.hasRemaining(); ) {
        channel.write(bytes);
      }
      channel.force(false);
      if (fresh) {
        DurableFolders.sync(folder);
      }
    } catch (IOException e) {
      onFailure.accept(e);
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, votedFor);
  }

  @Override
  public synchronized boolean setVotedFor(PeerId peer) {
    return setTermAndVotedFor(term, peer);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public synchronized PeerId getVotedFor() {
    return votedFor;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
