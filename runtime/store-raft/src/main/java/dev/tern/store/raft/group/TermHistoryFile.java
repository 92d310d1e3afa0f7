package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TermHistory} of a replica's latest leader, which may be the replica itself. It is
 * saved in the background, and nothing waits for that. Use it on the loop.
 */
final class TermHistoryFile {
  private final Executor background;
  private final boolean lost;

  /** The two files, in the order of writing: one that may be torn comes first. */
  private volatile List<AdvisoryFile> files;

  private volatile TermHistory lineage;

  /** What both files hold, or null if they may differ. */
  private volatile @Nullable TermHistory onDisk;

  private volatile CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);
  private long stoodInTerm;
  private LogPosition stoodAt = LogPosition.NONE;

  /** Both files are there before the first entry, so a log without is from an older release. */
  TermHistoryFile(Path folder, LogPosition end, Executor background) throws IOException {
    this.background = background;
    AdvisoryFile file = new AdvisoryFile(folder, "lineage");
    AdvisoryFile copy = new AdvisoryFile(folder, "lineage-copy");
    TermHistory first = readOrNull(file);
    TermHistory second = readOrNull(copy);
    if (first == null && second == null) {
      // Throws if that was for a failed read, which shows no damage.
      first = file.readIfSound(TermHistory::read).orElse(null);
      second = copy.readIfSound(TermHistory::read).orElse(null);
    }
    files = first != null && second == null ? List.of(copy, file) : List.of(file, copy);
    TermHistory found = first == null ? second : first;
    lost = found == null && !copy.isMissing() && !end.equals(LogPosition.NONE);
    if (found != null) {
      lineage = found;
      onDisk = found.equals(first) && found.equals(second) ? found : null;
    } else if (lost) {
      lineage = TermHistory.UNKNOWN;
    } else {
      lineage = TermHistory.ofOlderRelease(end);
      write(lineage);
    }
  }

  private static @Nullable TermHistory readOrNull(AdvisoryFile file) {
    return file.read(in -> Optional.of(TermHistory.read(in)), Optional.<TermHistory>empty())
        .orElse(null);
  }

  /** Whether the log had entries when it was opened, and both files were damaged. */
  boolean wasLost() {
    return lost;
  }

  TermHistory lineage() {
    return lineage;
  }

  /** Completes once no write is under way. Any thread may ask. */
  CompletableFuture<Void> saved() {
    return saved;
  }

  /** A group's only member takes the next term as it starts, and sends no request. */
  void electedAlone(LogPosition end, long term, long id) {
    adopt(lineage.then(end, term, id));
  }

  /** A write that failed is tried again at the next heartbeat. */
  void adopt(TermHistory latest) {
    lineage = latest;
    if (saved.isDone() && !latest.equals(onDisk)) {
      saved = CompletableFuture.runAsync(this::save, background);
    }
  }

  private void save() {
    try {
      write(lineage);
    } catch (IOException _) {
      // The other notes report a disk that takes none.
    }
  }

  /** A file is written only while the other is whole, so no run of power cuts tears both. */
  private void write(TermHistory latest) throws IOException {
    List<AdvisoryFile> order = files;
    onDisk = null;
    order.getFirst().write(latest::write);
    files = order.reversed();
    order.getLast().write(latest::write);
    files = order;
    onDisk = latest;
  }

  /**
   * What to send for one of JRaft's requests. A leader's begin with its lineage, or if they carry
   * entries, with only the last term of that. A candidate's begin with the lineage of its log.
   *
   * @param id that no other request of any run has
   * @param end where this replica's log ends
   */
  Consumer<Output> bodyOf(Message request, long id, LogPosition end) {
    return switch (request) {
      case AppendEntriesRequest it when it.getEntriesCount() > 0 ->
          bodyOf(leading(it.getTerm(), id, end).last(), it);
      case AppendEntriesRequest it -> bodyOf(leading(it.getTerm(), id, end), it);
      case InstallSnapshotRequest it -> bodyOf(leading(it.getTerm(), id, end), it);
      case RequestVoteRequest it -> {
        stoodInTerm = it.getTerm();
        stoodAt = new LogPosition(it.getLastLogTerm(), it.getLastLogIndex());
        yield bodyOf(lineage.upTo(stoodAt), it);
      }
      default -> out -> Protobufs.write(request, out);
    };
  }

  static Consumer<Output> bodyOf(TermHistory lineage, Message request) {
    return out -> {
      lineage.write(out);
      Protobufs.write(request, out);
    };
  }

  private TermHistory leading(long term, long id, LogPosition end) {
    if (lineage.endsIn(term)) {
      adopt(lineage);
    } else if (lineage.terms().stream().anyMatch(it -> it.number() > term)) {
      return TermHistory.UNKNOWN; // The request is late, and this replica has been deposed.
    } else if (term == stoodInTerm) {
      adopt(lineage.then(stoodAt, term, id));
    } else if (term == end.term()) {
      // It won alone, in another term than it expected, so it is not known where that began.
      adopt(TermHistory.UNKNOWN.then(new LogPosition(term, end.index() - 1), term, id));
    } else {
      return TermHistory.UNKNOWN;
    }
    return lineage;
  }
}
