package dev.tern.core.standby;

import dev.tern.core.cluster.MembershipStatus.Link;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.ShippingProgress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a region has heard of the room on its holders' disks. One that is short counts as silent for
 * as long as it has been, so every rule for a holder that is away is also the rule for that.
 */
final class HolderRooms {
  /** A region that was given up says no more, and to try it again may fill its disks again. */
  private static final long REMEMBERED_MS = 5 * 60_000;

  private record Heard(DiskRoom room, long sinceMs, long atMs) {}

  private final Map<Integer, Heard> holders = new HashMap<>();

  /**
   * Takes the words of the groups' leaders. Only those of them all show that there is more room.
   */
  void note(Collection<ShippingProgress> words, boolean ofAll, long nowMs) {
    Map<Integer, DiskRoom> least = new HashMap<>();
    words.forEach(it -> it.rooms().forEach((id, room) -> least.merge(id, room, DiskRoom::orLess)));
    least.forEach(
        (id, said) -> {
          DiskRoom room = ofAll ? said : said.orLess(of(id));
          long sinceMs =
              holders.get(id) instanceof Heard it && it.room() == room ? it.sinceMs() : nowMs;
          holders.put(id, new Heard(room, sinceMs, nowMs));
        });
    holders.values().removeIf(it -> nowMs - it.atMs() > REMEMBERED_MS);
  }

  DiskRoom of(int holder) {
    return holders.get(holder) instanceof Heard it ? it.room() : DiskRoom.AMPLE;
  }

  List<Link> silencing(List<Link> links, long nowMs) {
    return links.stream().map(it -> silencing(it, nowMs)).toList();
  }

  private Link silencing(Link link, long nowMs) {
    if (!(holders.get(link.region()) instanceof Heard it) || it.room() != DiskRoom.SHORT) {
      return link;
    }
    // It may have been short for a beat before it was asked.
    long silenceMs = Math.max(link.silenceMs(), nowMs - it.sinceMs() + Shipper.BEAT_MS);
    return new Link(link.region(), link.name(), link.roundTripMs(), silenceMs);
  }
}
