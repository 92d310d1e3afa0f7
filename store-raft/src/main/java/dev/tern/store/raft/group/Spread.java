package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.Envelope.Kind;
import dev.tern.store.raft.group.guard.Guard;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.guard.Roster;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group that has spread over regions apart from what it was before. A region that once had
 * all its members may come back on disks of that time, and they pass the guard by themselves. So a
 * replica that was admitted by its own region alone says so on every message, and one that knows of
 * the spread takes none of those. It answers with what the group has committed since. Whoever lacks
 * that leaves its members, and tells them in turn. Use it on the loop.
 */
final class Spread {
  private final Wire wire;
  private final Run.Owner owner;
  private final Supplier<@Nullable Run> current;

  /** Up to an entry that was committed while the members were in several regions. */
  private @Nullable History known;

  private boolean tookPart;

  Spread(Wire wire, Run.Owner owner, Supplier<@Nullable Run> current) {
    this.wire = wire;
    this.owner = owner;
    this.current = current;
  }

  /** Whether a group that may spread has all these members in this replica's region. */
  static boolean isHomebound(Wire wire, Roster roster) {
    return wire.settings().isWideArea()
        && roster.everyone().stream().allMatch(it -> it.region().equals(wire.self().region()));
  }

  /** See {@link Replica#sawSpread}. */
  boolean tookPart() {
    return tookPart;
  }

  /** Whether the message has been dealt with, and must reach nothing else. */
  boolean intercepts(Envelope message) {
    if (message.stamp().homebound() || wire.occupants().isHomebound()) {
      review();
    }
    if (message.kind() == Kind.OUTGROWN) {
      told(History.read(message.body()), current.get());
      return true;
    }
    if (message.stamp().homebound() && known instanceof History since) {
      wire.send(message.replyTo(), Kind.OUTGROWN, 0, since::write);
      return true;
    }
    return false;
  }

  /** Compares what is known with the disk, as that is now. */
  void review() {
    Run run = current.get();
    if (run == null || !(run.disk() instanceof Disk disk) || !disk.roster().isKnown()) {
      return;
    }
    if (spansRegions(disk.roster())) {
      wire.occupants().leaveHome();
      History own = History.of(disk);
      Position committed = own.committed();
      if (committed.index() >= disk.log.rosterIndex() && committed.index() > 0) {
        known = new History(committed, committed, own.lineage().upTo(committed));
        tookPart = true;
      }
    } else if (known instanceof History since) {
      History own = History.of(disk);
      if (isPast(disk, since)) {
        known = null;
        wire.occupants().leaveHome();
      } else if (own.wouldUndo(since, disk.term()) || since.wouldUndo(own, since.end().term())) {
        wire.occupants().startOver();
        owner.failed(run, Diverged.fromOtherRegions(own.end()), Disk.Doubt.DIVERGED);
      }
    }
  }

  private void told(History since, @Nullable Run run) {
    if (run != null && run.disk() instanceof Disk disk && isPast(disk, since)) {
      wire.occupants().leaveHome();
      return;
    }
    boolean news = known == null;
    if (known == null || since.end().reaches(known.end())) {
      known = since;
    }
    if (wire.occupants().isHomebound() && (news || !followsNeighbour(run))) {
      // It may only have fallen behind. The guard tells, and the next review whether it has forked.
      wire.occupants().startOver();
      if (run != null) {
        String cause = "the group has gained members in other regions, unknown to this replica";
        owner.failed(run, new IOException(cause), Disk.Doubt.NONE);
      }
    }
  }

  /** One that it still heeds holds what this replica was told of, and is bringing it up to date. */
  private boolean followsNeighbour(@Nullable Run run) {
    return run != null
        && run.member() instanceof Member member
        && member.elections.leader() instanceof Address leader
        && !leader.equals(wire.self())
        && leader.region().equals(wire.self().region());
  }

  /** Whether the disk has gone on from there, so that the other regions have left or been lost. */
  private static boolean isPast(Disk disk, History since) {
    History own = History.of(disk);
    return Guard.predatesLoss(since.end(), own.end())
        || (own.end().reaches(since.end()) && !own.wouldUndo(since, own.end().term()));
  }

  private static boolean spansRegions(Roster roster) {
    return roster.everyone().stream().map(Address::region).distinct().count() > 1;
  }
}
