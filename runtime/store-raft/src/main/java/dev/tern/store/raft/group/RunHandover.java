package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.guard.GroupMembers;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands the {@link RunRecord} of a replica that has closed to the first running members who make a
 * majority with it. No others get it, or two of them could each admit a successor on it. If too few
 * are willing, it stays in memory.
 */
final class RunHandover {
  private final ReplicaContext context;
  private final GroupMembers roster;
  private final RunRecord record;
  private final Runnable onDone;
  private final long id;
  private final long untilMs;
  private final Map<Address, Occupant> willing = new LinkedHashMap<>();
  private final Set<Address> awaited;
  private @Nullable RunRecord handed;
  private boolean done;

  RunHandover(ReplicaContext context, GroupMembers roster, RunRecord record, Runnable onDone) {
    this.context = context;
    this.roster = roster;
    this.record = record;
    this.onDone = onDone;
    id = context.freshId();
    untilMs = context.nowMs() + 2L * context.timeoutMs();
    awaited = new LinkedHashSet<>(roster.everyone());
    awaited.remove(context.self());
  }

  /** A member's side. The first offer is empty, and only asks whether it would keep a record. */
  static void answer(ReplicaContext context, RaftEnvelope offer, boolean staying) {
    if (offer.body().remaining() > 0) {
      context.occupants().hold(offer.sender(), RunRecord.read(offer.body()));
    }
    context.send(offer.replyTo(), Kind.RECORD_TAKEN, offer.id(), out -> out.writeBoolean(staying));
  }

  /** Runs now, and again every tick until the record is held, or cannot be. */
  void tick() {
    if (context.nowMs() >= untilMs) {
      finish();
    } else if (!done) {
      context.loop().scheduleMs(context.tickMs(), this::tick);
      offer();
    }
  }

  private void offer() {
    for (Address member : List.copyOf(awaited)) {
      context.send(member, Kind.RECORD_OFFER, stepId(), handed == null ? _ -> {} : handed::write);
    }
  }

  private long stepId() {
    return handed == null ? id : id + 1;
  }

  void take(RaftEnvelope answer) {
    if (answer.id() == stepId() && awaited.remove(answer.sender())) {
      if (answer.body().readBoolean()) {
        willing.put(answer.sender(), answer.occupant());
      }
      advance();
    }
  }

  void disconnected(Address member) {
    if (awaited.remove(member)) {
      advance();
    }
  }

  private void advance() {
    if (handed == null
        && roster.hasMajority(it -> it.equals(context.self()) || willing.containsKey(it))) {
      context.recorder().erase();
      handed = record.handedTo(List.copyOf(willing.values()));
      awaited.clear();
      awaited.addAll(willing.keySet());
      offer();
    } else if (awaited.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    if (!done) {
      done = true;
      awaited.clear();
      onDone.run();
    }
  }
}
