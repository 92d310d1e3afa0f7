package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import dev.tern.store.raft.group.log.LogSalvage;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pieces a log together when no member has a whole one, because they are damaged in different
 * places. Each asks all, itself included, for what follows the end of its own log, until all have
 * said that nothing does. No time limit ends it, since a search may take any time.
 */
final class LogRepair {
  private record Miss(Occupant by, LogPosition after) {}

  private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final StatusPoll poll;

  /** The replicas whose disks are open, and whether each last said that it is still salvaging. */
  private final Map<Address, Boolean> salvaging = new HashMap<>();

  /** For each member, the position after which it last found nothing. */
  private final Map<Address, Miss> misses = new HashMap<>();

  private @Nullable LogPosition finishedAt;
  private long nextAskMs = Long.MIN_VALUE;
  private int searches;

  LogRepair(ReplicaContext context, ReplicaStorage disk, StatusPoll poll) {
    this.context = context;
    this.disk = disk;
    this.poll = poll;
  }

  /** Notes what came with a member's answer to the poll. */
  void note(Address member, boolean open, boolean stillSalvaging) {
    if (open) {
      salvaging.put(member, stillSalvaging);
    } else {
      salvaging.remove(member);
    }
  }

  void ask(Collection<Address> members) {
    LogPosition end = disk.end();
    Stream<Occupant> sources =
        Stream.concat(
            poll.occupants(members).stream().filter(it -> mayHaveMore(it.address())),
            members.stream()
                .filter(context.self()::equals)
                .map(it -> new Occupant(it, context.occupants().own())));
    finishedAt = sources.allMatch(it -> misses.containsValue(new Miss(it, end))) ? end : null;
    if (context.nowMs() >= nextAskMs) {
      nextAskMs = context.nowMs() + context.timeoutMs();
      members.forEach(member -> context.send(member, Kind.SALVAGE, 0, end::write));
    }
  }

  /** A closed replica cannot search, so it is waited for only if it has damaged remains. */
  private boolean mayHaveMore(Address member) {
    return salvaging.containsKey(member)
        || (poll.answers().get(member) instanceof ReplicaStatus it
            && !it.lost().equals(LogPosition.NONE));
  }

  /** Whether every member that answers has said that it has nothing after the end of this log. */
  boolean isFinished() {
    return disk.end().equals(finishedAt);
  }

  boolean othersSalvage(Collection<Address> members) {
    return members.stream()
        .anyMatch(it -> poll.answers().containsKey(it) && salvaging.getOrDefault(it, false));
  }

  void answer(RaftEnvelope request) {
    LogPosition end = LogPosition.read(request.body());
    Peer asker = request.replyTo();
    if (searches > disk.roster().everyone().size() + 2) {
      return; // It will ask again.
    }
    searches++;
    context
        .background()
        .execute(
            () -> {
              byte[] found = search(end);
              context.loop().execute(() -> reply(asker, end, found));
            });
  }

  private byte[] search(LogPosition end) {
    try {
      return disk.salvage(end);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not search group {} for what follows {}", context.settings().name(), end, e);
      return new byte[0];
    }
  }

  private void reply(Peer asker, LogPosition end, byte[] found) {
    searches--;
    context.send(
        asker,
        Kind.SALVAGED,
        0,
        out -> {
          end.write(out);
          out.writeBytes(found);
        });
  }

  /**
   * @param beforeJRaft runs a blocking task, in order, before JRaft starts to write the log
   */
  void take(RaftEnvelope reply, Consumer<Runnable> beforeJRaft) {
    LogPosition end = LogPosition.read(reply.body());
    byte[] found = reply.body().readBytes();
    if (found.length == 0) {
      misses.put(reply.sender(), new Miss(reply.occupant(), end));
      return;
    }
    beforeJRaft.accept(
        () -> {
          if (disk.end().equals(end)) {
            disk.log.appendEntries(LogSalvage.entries(end, found));
          }
        });
  }
}
