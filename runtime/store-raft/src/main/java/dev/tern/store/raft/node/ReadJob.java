package dev.tern.store.raft.node;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.group.CorruptData;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import dev.tern.store.raft.wire.StoreMessage.Answers;
import dev.tern.store.raft.wire.StoreMessage.Question;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers one message of questions, on a worker thread. Answers leave in slices, and the next slice
 * is read only once the last has left, so a reading holds little memory however large the values
 * are. Nor do all of a caller's readings together: they wait while too much is unsent.
 */
final class ReadJob {
  private static final int SLICE_BYTES = 1 << 20;

  private static final int MOST_UNSENT_BYTES = 8 << 20;
  private static final int MAX_WAITS = 100;
  private static final long CONGESTED_MS = 10;
  private static final int MAX_SENDS = 20;

  private final Loop loop;
  private final DiskWorkers workers;
  private final @Nullable LocalReplica group;
  private final Peer caller;
  private final int number;

  private List<Question> unread;
  private int waits;

  /** What all of this caller's readings have read, and not yet sent. */
  private final AtomicLong unsentBytes;

  ReadJob(
      Loop loop,
      DiskWorkers workers,
      @Nullable LocalReplica group,
      Peer caller,
      AtomicLong unsentBytes,
      Questions questions) {
    this.unsentBytes = unsentBytes;
    this.loop = loop;
    this.workers = workers;
    this.group = group;
    this.caller = caller;
    number = questions.group();
    unread = questions.questions();
  }

  void start() {
    TableMachine machine = group == null ? null : group.servingMachine();
    if (group == null || machine == null) {
      refuse(Verdict.ELSEWHERE, "this node has no replica that serves");
    } else if (!workers.read(() -> readSlice(group, machine))) {
      refuse(Verdict.LATER, "too many reads are waiting");
    }
  }

  private void refuse(Verdict verdict, String reason) {

    List<ReplicaReply> refusals =
        unread.stream().map(asked -> ReplicaReply.refusal(asked.id(), verdict, reason)).toList();
    caller.send(new Answers(number, refusals));
  }

  private void readSlice(LocalReplica held, TableMachine machine) {
    if (unsentBytes.get() > MOST_UNSENT_BYTES) {
      loop.execute(this::awaitRoom);
      return;
    }
    List<ReplicaReply> replies = new ArrayList<>();
    Output answer = new Output(2048);
    int read = 0;
    for (long bytes = 0; read < unread.size() && bytes < SLICE_BYTES; bytes += answer.size()) {
      replies.add(answer(held, machine, unread.get(read++), answer.truncate(0)));
    }
    unread = unread.subList(read, unread.size());
    unsentBytes.addAndGet(sizeBytes(replies));
    loop.execute(() -> send(replies, 1));
  }

  private void awaitRoom() {
    if (++waits < MAX_WAITS) {
      loop.scheduleMs(CONGESTED_MS, this::start);
    } else {
      refuse(Verdict.LATER, "too many answers are waiting for this caller");
    }
  }

  private static long sizeBytes(List<ReplicaReply> replies) {
    long bytes = 0;
    for (ReplicaReply reply : replies) {
      bytes += reply.body().length;
    }
    return bytes;
  }

  private ReplicaReply answer(
      LocalReplica held, TableMachine machine, Question question, Output answer) {
    long id = question.id();
    try {
      return switch (machine.answer(new Input(question.body()), answer)) {
        case ANSWERED -> new ReplicaReply(id, Verdict.DONE, answer.toBytes());
        case BEHIND -> ReplicaReply.refusal(id, Verdict.LATER, "this replica is behind");
        case SUPERSEDED -> ReplicaReply.refusal(id, Verdict.NEVER, "the shard is in a later epoch");
        case NO_VIEW ->
            ReplicaReply.refusal(id, Verdict.NO_VIEW, "no replica still has the view of the cut");
      };
    } catch (Malformed e) {
      return ReplicaService.invalid(id, e);
    } catch (Check.Failed e) {
      loop.execute(() -> held.replica().halt(e));
      return ReplicaReply.refusal(id, Verdict.ELSEWHERE, "this replica has stopped");
    } catch (IOException e) {
      if (e instanceof CorruptData) {
        loop.execute(() -> reportCorrupt(held, machine, e));
      }
      return ReplicaReply.refusal(id, Verdict.ELSEWHERE, e.toString());
    }
  }

  /** A machine that has been replaced since is not the fault of its successor. */
  private static void reportCorrupt(LocalReplica held, TableMachine machine, IOException damage) {
    if (held.servingMachine() == machine) {
      held.replica().reportCorrupt(damage.toString());
    }
  }

  private void send(List<ReplicaReply> replies, int attempt) {
    boolean sent = caller.send(new Answers(number, replies));
    if (!sent && attempt < MAX_SENDS) {
      loop.scheduleMs(CONGESTED_MS, () -> send(replies, attempt + 1));
      return;
    }
    unsentBytes.addAndGet(-sizeBytes(replies));
    if (sent && !unread.isEmpty()) {
      start();
    }
  }
}
