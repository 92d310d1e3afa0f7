package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.group.Envelope.Kind;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Salvage;
import java.io.IOException;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pieces a log together when no member has a whole one, because they are damaged in different
 * places. Each asks all, itself included, for what follows the end of its own log.
 */
final class Mending {
  private static final Logger LOG = LoggerFactory.getLogger(Mending.class);

  /** The members ask once in each election timeout, so this many in vain end the hope. */
  private static final int IDLE_ROUNDS = 4;

  private final Wire wire;
  private final Disk disk;
  private long nextAskMs = Long.MIN_VALUE;
  private int searches;
  private @Nullable Position furthest;
  private long hopeUntilMs;

  Mending(Wire wire, Disk disk) {
    this.wire = wire;
    this.disk = disk;
  }

  void ask(Collection<Address> members) {
    if (wire.nowMs() >= nextAskMs) {
      nextAskMs = wire.nowMs() + wire.timeoutMs();
      members.forEach(member -> wire.send(member, Kind.SALVAGE, 0, disk.end()::write));
    }
  }

  /**
   * Notes where the best log ends, and says whether the salvage has just begun or lengthened it.
   */
  boolean makesProgress(Position best) {
    if (!best.equals(furthest)) {
      furthest = best;
      hopeUntilMs = wire.nowMs() + (long) IDLE_ROUNDS * wire.timeoutMs();
    }
    return wire.nowMs() < hopeUntilMs;
  }

  void answer(Envelope request) {
    Position end = Position.read(request.body());
    Peer asker = request.replyTo();
    if (searches > disk.roster().everyone().size() + 2) {
      return; // It will ask again.
    }
    searches++;
    wire.background()
        .execute(
            () -> {
              byte[] found = search(end);
              wire.loop().execute(() -> reply(asker, end, found));
            });
  }

  private byte[] search(Position end) {
    try {
      return disk.salvage(end);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not search group {} for what follows {}", wire.settings().name(), end, e);
      return new byte[0];
    }
  }

  private void reply(Peer asker, Position end, byte[] found) {
    searches--;
    if (found.length > 0) {
      wire.send(
          asker,
          Kind.SALVAGED,
          0,
          out -> {
            end.write(out);
            out.writeBytes(found);
          });
    }
  }

  /**
   * @param beforeJRaft runs a blocking task, in order, before JRaft starts to write the log
   */
  void take(Envelope reply, Consumer<Runnable> beforeJRaft) {
    Position end = Position.read(reply.body());
    byte[] found = reply.body().readBytes();
    beforeJRaft.accept(
        () -> {
          if (disk.end().equals(end)) {
            disk.log.appendEntries(Salvage.entries(end, found));
          }
        });
  }
}
