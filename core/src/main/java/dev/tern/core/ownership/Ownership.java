package dev.tern.core.ownership;

import dev.tern.api.Tern;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.activation.Activations;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.Alarms;
import dev.tern.core.effects.Post;
import dev.tern.core.link.Retry;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Bequeathed;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.link.ShardMessage.Moved;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Chores;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The homes of one shard, and what they have sent to other regions and not yet had answered. */
public final class Ownership {
  private record Forwarded(Attempt attempt, int region, @Nullable Peer host, Location believed) {}

  private final Shard shard;
  private final Catalog catalog;
  private final Post post;
  private final Activations<Home> homes;
  private final Long2ObjectLinkedOpenHashMap<Forwarded> forwarded =
      new Long2ObjectLinkedOpenHashMap<>(2);
  private final Long2ObjectOpenHashMap<Runnable> bequests = new Long2ObjectOpenHashMap<>(2);

  public Ownership(Shard shard, Catalog catalog, Tern caller) {
    this.shard = shard;
    this.catalog = catalog;
    this.homes =
        new Activations<>(
            shard, Keys.Role.HOME, (among, type, actor) -> new Home(this, among, type, actor));
    this.post = new Post(shard, catalog, caller, new Alarms(shard, this::ring));
    if (catalog.hasEffects()) {
      post.alarms().resume();
    }
  }

  Catalog catalog() {
    return catalog;
  }

  public Activations<Home> homes() {
    return homes;
  }

  public void call(Attempt attempt) {
    if (shard.loadTrouble() instanceof Answer.Refused trouble
        && !homes.inMemory(attempt.call().actor())) {
      attempt.answer(trouble);
      return;
    }
    // Only the catalog's own type has the services that its constructor takes.
    ActorId actor = attempt.call().actor();
    Home home = homes.activate(Objects.requireNonNull(catalog.type(actor.type())), actor);
    home.submit(() -> home.call(attempt));
  }

  /** Tells the region that is believed to have the actor, or 0 if none is known. */
  public void locate(ActorId actor, IntConsumer then) {
    visit(actor, home -> then.accept(home.region()));
  }

  /** Takes any message but a forwarded call and a push, which are not the homes' to read. */
  public void receive(int from, ShardMessage message) {
    switch (message) {
      case ShardMessage.Returned it -> returned(it);
      case ShardMessage.Redirect it -> redirected(it);
      case Moved it when homes.active(it.actor()) == null -> {}
      case Moved it -> visit(it.actor(), home -> home.learn(it.location()));
      case ShardMessage.Pull it -> visit(it.actor(), home -> home.receive(from, it));
      case ShardMessage.Handover it -> visit(it.actor(), home -> home.receive(from, it));
      case ShardMessage.Taken it -> visit(it.actor(), home -> home.receive(it));
      case ShardMessage.Unborn it -> visit(it.actor(), home -> home.createFor(from));
      case ShardMessage.ToSequencer it -> visit(it.actor(), home -> home.receive(from, it));
      case Bequest it -> inherit(from, it);
      case Bequeathed it -> {
        Runnable then = bequests.remove(it.ticket());
        if (then != null) {
          then.run();
        }
      }
      case ShardMessage.Watching _, ShardMessage.Forward _, ShardMessage.ToCopy _ ->
          throw new IllegalArgumentException("not for a home: " + message);
    }
  }

  /**
   * Runs a turn on an actor's home. If this build lacks the type, the sender is left to repeat
   * itself.
   */
  public void visit(ActorId actor, Consumer<Home> turn) {
    ActorType<?> type = catalog.type(actor.type());
    if (type != null) {
      Home home = homes.activate(type, actor);
      home.submit(() -> turn.accept(home));
    }
  }

  Post post() {
    return post;
  }

  private void ring(ActorId actor, long alarmMs, Runnable heard) {
    if (catalog.type(actor.type()) == null) {
      heard.run();
    }
    visit(
        actor,
        home -> {
          home.ring(alarmMs);
          heard.run();
        });
  }

  void forward(Attempt attempt, int region, Location believed) {
    while (!forwarded.isEmpty() && forwarded.get(forwarded.firstLongKey()).attempt().answered()) {
      forwarded.removeFirst();
    }
    if (attempt.answered()) {
      return;
    }
    if (shard.clock().longUnconfirmed()) {
      shard.confirmClock(() -> forward(attempt, region, believed));
      return;
    }
    long ticket = shard.nextTicket();
    if (shard.send(region, new ShardMessage.Forward(attempt.call().withTicket(ticket), believed))) {
      shard.site().stats().add(Stats.Event.CALL_FORWARDED);
      attempt.expose();
      forwarded.put(ticket, new Forwarded(attempt, region, hostIn(region), believed));
    } else {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "the actor's host in another region cannot be reached; try again");
    }
  }

  /** Starts each call afresh whose host abroad has been replaced, and so may never answer. */
  public void followOwners() {
    if (forwarded.isEmpty()) {
      return;
    }
    for (long ticket : forwarded.keySet().toLongArray()) {
      Forwarded sent = forwarded.get(ticket);
      if (sent != null && replaced(sent)) {
        forwarded.remove(ticket);
        Attempt attempt = sent.attempt();
        attempt.exposeForGood();
        visit(attempt.call().actor(), home -> home.call(attempt));
      }
    }
  }

  private boolean replaced(Forwarded sent) {
    Peer now = hostIn(shard.site().cluster().topology().successor(sent.region()));
    return now != null && !now.equals(sent.host()) && !sent.attempt().answered();
  }

  private @Nullable Peer hostIn(int region) {
    return shard.site().cluster().owner(region, shard.number());
  }

  /** Has a region, or whichever answers for it by then, durably keep some memories and pointers. */
  void bequeath(int region, List<Store.Entry> memories, List<Moved> pointers, Runnable then) {
    Bequest bequest = new Bequest(shard.nextTicket(), memories, pointers);
    Retry retry = new Retry();
    Chores.Chore delivery =
        nowMs -> {
          if (shard.closed() || !bequests.containsKey(bequest.ticket())) {
            return false;
          }
          int successor = shard.site().cluster().topology().successor(region);
          if (shard.reaches(successor) && retry.fire(nowMs)) {
            shard.send(successor, bequest);
          }
          return true;
        };
    bequests.put(bequest.ticket(), then);
    delivery.attend(shard.site().loop().millis());
    shard.site().chores().add(delivery);
  }

  private void inherit(int from, Bequest bequest) {
    if (shard.sealed() && from != shard.site().cluster().region()) {
      return;
    }
    shard.memories().inherit(bequest.memories());
    int[] unsaved = {bequest.pointers().size() + 1};
    Runnable saved =
        () -> {
          if (--unsaved[0] == 0) {
            shard.afterCommit(() -> shard.send(from, new Bequeathed(bequest.ticket())));
          }
        };
    for (Moved pointer : bequest.pointers()) {
      visit(
          pointer.actor(),
          home -> {
            home.inherit(pointer.location());
            saved.run();
          });
    }
    saved.run();
  }

  private void returned(ShardMessage.Returned returned) {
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

  private void redirected(ShardMessage.Redirect redirect) {
    Forwarded sent = forwarded.remove(redirect.ticket());
    if (sent == null) {
      return;
    }
    Attempt attempt = sent.attempt();
    attempt.shelter();
    shard.site().stats().add(Stats.Event.CALL_REDIRECTED);
    if (redirect.location().generation() <= sent.believed().generation()) {
      attempt.refuse(
          Answer.Cause.REGION_LEAVING,
          "the actor's region has left, and its heir does not know yet; try again");
      return;
    }
    visit(
        attempt.call().actor(),
        home -> {
          home.learn(redirect.location());
          home.call(attempt);
        });
  }
}
