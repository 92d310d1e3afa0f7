package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's calls for actors that are not in this region, until each is answered. */
final class CallForwarder {
  private record Forwarded(
      CallAttempt attempt, int region, @Nullable Peer host, Location believed) {}

  private final Shard shard;
  private final Ownership ownership;
  private final HandoverProtocol transfers;
  private final Long2ObjectLinkedOpenHashMap<Forwarded> forwarded =
      new Long2ObjectLinkedOpenHashMap<>(2);

  CallForwarder(Shard shard, Ownership ownership, HandoverProtocol transfers) {
    this.shard = shard;
    this.ownership = ownership;
    this.transfers = transfers;
  }

  /** Sees a call on its way, or has it wait for its actor to be found or brought. */
  void route(OwnershipRecord home, CallAttempt attempt) {
    int region = home.region();
    Location known = home.location();
    if (home.occupied() || region == 0 || region == shard.host().cluster().region()) {
      home.search().await(attempt);
    } else if (attempt.forwarded()) {
      if (mayAwaitStore(attempt)) {
        boolean moving = home.standing() == OwnershipHeader.Standing.MOVING;
        shard.afterCommit(() -> attempt.redirect(known, moving));
      }
    } else if (!shard.reaches(region)) {
      home.search().lookElsewhere(attempt);
    } else if (attempt.call().moveHere() && home.singleInstance() && transfers.takesActors()) {
      transfers.pull(home, region);
      home.search().await(() -> home.call(attempt));
    } else if (home.standing() == OwnershipHeader.Standing.MOVING) {
      // The hint that goes with the call must be durable, and the actor should get there first.
      if (mayAwaitStore(attempt)) {
        shard.afterCommit(() -> forward(attempt, region, known, true));
      }
    } else {
      forward(attempt, region, known, false);
    }
  }

  /** Starts each call afresh whose host abroad has been replaced, and so may never answer. */
  void followOwners() {
    if (forwarded.isEmpty()) {
      return;
    }
    for (long ticket : forwarded.keySet().toLongArray()) {
      Forwarded sent = forwarded.get(ticket);
      if (sent != null && replaced(sent)) {
        forwarded.remove(ticket);
        CallAttempt attempt = sent.attempt();
        attempt.exposeForGood();
        ownership.visitAny(attempt.call().actor(), home -> home.call(attempt));
      }
    }
  }

  void returned(ShardMessage.Returned returned) {
    Forwarded sent = forwarded.remove(returned.ticket());
    if (sent == null) {
      return;
    }
    sent.attempt().shelter();
    // The caller's own route is right, so it must not be told to look for another owner.
    if (returned.answer() instanceof Answer.Refused it && it.cause() == Answer.Cause.NOT_OWNER) {
      sent.attempt()
          .refuse(
              Answer.Cause.REGION_UNREACHABLE,
              "the actor is changing hosts in another region; try again");
    } else {
      sent.attempt().answer(returned.answer());
    }
  }

  void redirected(ShardMessage.Redirect redirect) {
    Forwarded sent = forwarded.remove(redirect.ticket());
    if (sent == null) {
      return;
    }
    CallAttempt attempt = sent.attempt();
    attempt.shelter();
    shard.host().stats().add(HostStats.Event.CALL_REDIRECTED);
    if (redirect.location().generation() <= sent.believed().generation()
        && !redirect.location().rivals(sent.believed())) {
      attempt.refuse(
          Answer.Cause.REGION_LEAVING,
          "the actor's region has left, and its heir does not know yet; try again");
      return;
    }
    ownership.visitAny(
        attempt.call().actor(),
        home -> {
          home.correct(redirect.location());
          home.call(attempt);
        });
  }

  /** The hint of an actor that is {@code moving} rests on this shard's word alone. */
  private void forward(CallAttempt attempt, int region, Location believed, boolean moving) {
    while (!forwarded.isEmpty() && forwarded.get(forwarded.firstLongKey()).attempt().answered()) {
      forwarded.removeFirst();
    }
    if (attempt.answered()) {
      return;
    }

    boolean ofActor = CallMessage.isOfActor(attempt.call().ticket());
    long ticket = shard.nextTicket();
    ticket = CallMessage.isOfActor(ticket) == ofActor ? ticket : shard.nextTicket();
    if (shard.send(
        region,
        new ShardMessage.Forward(
            attempt.call().withTicket(ticket).withCaller(attempt.caller()), believed),
        !ofActor && !moving)) {
      shard.host().stats().add(HostStats.Event.CALL_FORWARDED);
      RegionContact.noteIfOfTask(shard, attempt, RegionContact.Kind.UPDATED_THERE, region);
      attempt.expose();
      forwarded.put(ticket, new Forwarded(attempt, region, hostIn(region), believed));
    } else {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "the actor's host in another region cannot be reached; try again");
    }
  }

  /** If not, it has been refused. The gate would hold it until the store is back, uncounted. */
  private boolean mayAwaitStore(CallAttempt attempt) {
    if (shard.storeTrouble() instanceof Answer.Refused trouble) {
      attempt.answer(trouble);
    }
    return !attempt.answered();
  }

  private boolean replaced(Forwarded sent) {
    Peer now = hostIn(shard.host().cluster().topology().successor(sent.region()));
    return now != null && !now.equals(sent.host()) && !sent.attempt().answered();
  }

  private @Nullable Peer hostIn(int region) {
    return shard.host().cluster().owner(region, shard.number());
  }
}
