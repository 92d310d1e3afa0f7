package dev.tern.testkit.rooms;

import dev.tern.core.call.Silences;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.rooms.PlayedRoom.Visit;
import java.util.LinkedHashMap;
import java.util.Map;

/** Stands for a node that holds players' sockets, and pings each as a real one does. */
final class RoomGateway {
  /** The longest that a ping and its answer may take, if he is to have 7 s to come back. */
  private static final long PING_MS = Silences.LATE_MS;

  final SimRegion region;
  private final SimClient client;
  private final Loop loop;
  private final Map<Visit, PlayedRoom> sockets = new LinkedHashMap<>();

  RoomGateway(SimRegion region) {
    this.region = region;
    this.client = region.connect(CallerSettings.defaults());
    this.loop = client.process().newLoop();
  }

  Visit attend(PlayedRoom room, String player, long nowMs) {
    OpenWatch watch = (OpenWatch) client.caller().watch(room.attendance(player), _ -> {});
    Visit visit = room.note(new Visit(player, region, nowMs, watch));
    sockets.put(visit, room);
    ping(visit, watch);
    return visit;
  }

  /** Returns the rooms of all that it has ever held. */
  Map<Visit, PlayedRoom> kill() {
    client.process().kill();
    return sockets;
  }

  void pause(long ms) {
    client.process().pause(ms);
  }

  private void ping(Visit visit, OpenWatch watch) {
    if (!visit.hasEnded()) {
      watch.wasAliveAt(loop.millis());
      loop.scheduleMs(PING_MS, () -> ping(visit, watch));
    }
  }
}
