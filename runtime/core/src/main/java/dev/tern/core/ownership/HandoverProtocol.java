package dev.tern.core.ownership;

import dev.tern.api.spi.Input;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Moved;
import dev.tern.core.link.ShardMessage.Pull;
import dev.tern.core.link.ShardMessage.Taken;
import dev.tern.core.ownership.OwnershipHeader.Standing;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.sequencer.SequencerReadServer;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.Shard;

/** What one shard says to other regions, and answers them, about who holds an actor. */
final class HandoverProtocol {
  private final Shard shard;
  private final Cluster cluster;

  HandoverProtocol(Shard shard) {
    this.shard = shard;
    this.cluster = shard.host().cluster();
  }

  boolean takesActors() {
    Topology topology = cluster.topology();
    return !shard.sealed()
        && topology.is(cluster.region(), Topology.Standing.ACTIVE)
        && !topology.recovering();
  }

  /** Asks the region that has an actor for it, unless that was done lately. */
  void pull(OwnershipRecord home, int region) {
    if (home.search().pullDue()) {
      Pull pull = new Pull(home.id(), home.location().generation());
      if (home.standing() == Standing.MOVING) {
        tell(region, pull);
      } else {
        shard.send(region, pull, true);
      }
    }
  }

  void receive(OwnershipRecord home, int from, Pull pull) {
    if (pull.generation() == 0) {
      home.search().createIfHandoverWasLost();
    }
    if (!home.occupied()) {
      // Only a claim or a minted key tells whose a first generation was, and so whether it was
      // lost.
      if (pull.generation() > 1) {
        home.learn(new Location(cluster.region(), pull.generation()));
      }
      pointOut(home, from, () -> receive(home, from, pull));
    } else if (pull.generation() != home.location().generation()) {
      tellLocation(home, from);
    } else if (from != cluster.region()
        && cluster.topology().is(from, Topology.Standing.ACTIVE)
        && shard.reaches(from)
        && shard.witnesses().mayHandOver(from)) {
      if (home.moveDelay().putsOff()) {
        home.moveDelay().resumeLater(from, () -> receive(home, from, pull));
      } else {
        home.moveTo(from);
      }
    }
  }

  void receive(OwnershipRecord home, int from, ShardMessage.Handover arrival) {
    if (cluster.topology().recovering()) {
      return;
    }
    long generation = OwnershipHeader.read(new Input(arrival.header())).location().generation();
    // A sealed shard takes back only what it had itself sent to a region whose heir it became.
    boolean welcome =
        !shard.sealed() || (from == cluster.region() && home.standing() == Standing.MOVING);
    if (home.hasHad(generation)) {
      shard.host().stats().add(HostStats.Event.HANDOVER_REPEATED);
      tell(from, new Taken(home.id(), generation));
    } else if (home.occupied() && !shard.meta().hasAcceptedLoss()) {
      // Only a store that went back can hold an actor that has moved on. Both stay as they are.
      shard.host().stats().add(HostStats.Event.HANDOVER_OF_RESIDENT);
    } else if (welcome && !shard.batchFull()) {
      RegionContact.note(shard, home.id(), RegionContact.Kind.ARRIVED, from);
      home.install(arrival);
      tell(from, new Taken(home.id(), generation));
    }
  }

  /** Answers in the directory's stead, but only from a record, and claims nothing. */
  void locate(OwnershipRecord home, int asker) {
    if (home.recorded()) {
      tellLocation(home, asker);
    }
  }

  /** Finds or creates an actor that a leaving region lacks, and tells that region where it is. */
  void unborn(OwnershipRecord home, int leaver, Location believed) {
    if (!home.occupied() && takesActors()) {
      home.learn(believed);
      home.search().leftBy(leaver);
      home.search().createIfHandoverWasLost();
    }
    locateFor(home, leaver);
  }

  private void locateFor(OwnershipRecord home, int leaver) {
    if (!home.occupied()
        && takesActors()
        && (home.region() == 0 || home.search().answersFor(home.region()))) {
      home.search().await(() -> locateFor(home, leaver));
    } else {
      tellLocation(home, leaver);
    }
  }

  /** Passes a copy's message to the sequencer, or tells the copy where that is. */
  void receive(OwnershipRecord home, int from, ShardMessage.ToSequencer message) {
    if (home.sequencer() instanceof Sequencer sequencer) {
      sequencer.receive(from, message);
    } else if (!home.occupied()) {
      if (from == cluster.region()
          && !(message instanceof ShardMessage.Submit)
          && home.region() == 0
          && shard.host().links().cutOff(shard.number())) {
        // That it is not here is all that the copy can hope to hear for now.
        tellLocation(home, from);
      }
      pointOut(home, from, () -> receive(home, from, message));
    }
  }

  /** Shows a sequencer's confirmed state. If the sequencer is not here, another region will. */
  void receive(OwnershipRecord home, int from, ShardMessage.Glance glance) {
    if (isUnused(home, from)) {
      shard.send(from, new ShardMessage.Unused(home.id()));
    }
    if (home.sequencer() instanceof Sequencer sequencer) {
      sequencer
          .feed()
          .whenFollowing(from, glance.subscription(), () -> show(home, sequencer, from, glance));
    }
  }

  void receive(OwnershipRecord home, int from, ShardMessage.AskKeys ask) {
    if (home.sequencer() instanceof Sequencer sequencer) {
      sequencer.feed().answer(from, ask, () -> sequencer.equals(home.sequencer()));
    }
  }

  /** An actor that this region has given up may still be on its way to one that says so. */
  private static boolean isUnused(OwnershipRecord home, int asker) {
    return home.occupied()
        ? home.describe().version() == 0
        : !home.recorded() || (!home.handingOver() && home.region() == asker);
  }

  private void show(
      OwnershipRecord home, Sequencer sequencer, int region, ShardMessage.Glance glance) {
    ShardMessage glimpse =
        SequencerReadServer.answer(
            glance, region, sequencer, home.location(), home.describe().version(), home.state());
    if (region == cluster.region() && home.settled()) {
      // The copy that asks has no store to wait for, and answers under the same lease.
      shard.send(region, glimpse);
    } else {
      tell(region, glimpse);
    }
  }

  private void pointOut(OwnershipRecord home, int to, Runnable again) {
    if (home.region() == 0 || home.region() == cluster.region()) {
      home.search().await(again);
    } else {
      tellLocation(home, to);
    }
  }

  private void tellLocation(OwnershipRecord home, int region) {
    tell(region, new Moved(home.id(), home.location()));
  }

  private void tell(int region, ShardMessage message) {
    shard.afterCommit(() -> shard.send(region, message));
  }
}
