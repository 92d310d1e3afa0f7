package dev.tern.testkit.simulation;

import dev.tern.api.Instances;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.UpdateStream;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Players whose updates of one lobby a gateway pools. Some updates are refused at the door. Each
 * player has two sockets, as around a reload, and repeats on either whatever has no verdict.
 */
final class SocketPlayers {
  static final ProbedActor LOBBY = new ProbedActor(Instances.MULTI, "sockets");

  private static final int PLAYERS = 16;
  private static final int STEPS = 8;

  /** The updates are in the order in which each first came by it. */
  private record Socket(UpdateStream stream, List<Update> updates) {}

  private static final class Update {
    final long tag;
    final Request request;
    int sockets;
    boolean fresh = true;
    boolean toRepeat = true;

    Update(long tag, Request request) {
      this.tag = tag;
      this.request = request;
    }
  }

  private final World world;
  private final List<Socket> sockets = new ArrayList<>();
  private long lastTag;

  SocketPlayers(World world) {
    this.world = world;
  }

  /** Each player makes two updates now, and goes on once those have run out of time. */
  void begin(SimClient gateway, BooleanSupplier isOpen) {
    for (int i = 0; i < PLAYERS; i++) {
      Player player = new Player(gateway);
      player.update(player.own.getFirst());
      player.update(player.own.getFirst());
      for (int step = 0; step < STEPS; step++) {
        world.after(
            world.random().nextLong(1800, 4000) * World.MS,
            () -> {
              if (isOpen.getAsBoolean()) {
                player.step();
              }
            });
      }
    }
  }

  /** An update that came by two sockets may have been applied in the order of either. */
  void check(List<Long> log) {
    for (Socket socket : sockets) {
      int latest = -1;
      for (Update update : socket.updates()) {
        if (Collections.frequency(log, update.tag) > 1) {
          throw new Violation("ExactlyOnce", LOBBY + " has tag " + update.tag + " twice");
        }
        int index = update.sockets == 1 ? log.indexOf(update.tag) : -1;
        if (index >= 0 && index < latest) {
          throw new Violation(
              "SubmissionOrder",
              "%s has tag %d after tag %d, which its socket sent later"
                  .formatted(LOBBY, update.tag, log.get(latest)));
        }
        latest = Math.max(latest, index);
      }
    }
  }

  private final class Player {
    final SimClient gateway;
    final List<Socket> own = new ArrayList<>();
    final List<Update> updates = new ArrayList<>();
    final long keyStream = world.random().nextLong();

    Player(SimClient gateway) {
      this.gateway = gateway;
      while (own.size() < 2) {
        own.add(new Socket(gateway.caller().newStream(), new ArrayList<>()));
      }
      sockets.addAll(own);
    }

    void step() {
      Socket socket = world.chance(0.25) ? own.getFirst() : own.getLast();
      List<Update> open = updates.stream().filter(it -> it.toRepeat).toList();
      if (open.isEmpty() || world.chance(0.4)) {
        update(socket);
      } else {
        send(
            world.chance(0.5) ? open.getFirst() : open.get(world.random().nextInt(open.size())),
            socket);
      }
    }

    void update(Socket socket) {
      String key = gateway.keyOfPlayer(keyStream, updates.size() + 1L).text();
      Request request = MultiProbeRef.Requests.append(LOBBY.key(), ++lastTag, 0);
      Update update = new Update(lastTag, request.withIdempotencyKey(key));
      updates.add(update);
      if (world.chance(0.4)) {
        reserve(update, socket);
      } else {
        send(update, socket);
      }
    }

    void reserve(Update update, Socket socket) {
      socket.stream().reserve(update.request);
      if (!socket.updates().contains(update)) {
        socket.updates().add(update);
        update.sockets++;
      }
    }

    void send(Update update, Socket socket) {
      reserve(update, socket);
      update.toRepeat = false;
      world.trace(() -> "CALL " + LOBBY + " tag " + update.tag + " by " + socket.stream().id());
      if (update.fresh) {
        gateway.callFresh(update.request, socket.stream(), answer -> hear(update, answer));
      } else {
        world.count(
            "pooled key repeated on " + (update.sockets == 1 ? "its" : "another") + " socket");
        gateway.caller().call(update.request, socket.stream(), answer -> hear(update, answer));
      }
    }

    void hear(Update update, Answer answer) {
      world.trace(() -> "HEARD " + LOBBY + " tag " + update.tag + ": " + answer);
      update.fresh &= answer instanceof Answer.Refused;
      update.toRepeat = answer instanceof Answer.Refused || answer instanceof Answer.InDoubt;
    }
  }
}
