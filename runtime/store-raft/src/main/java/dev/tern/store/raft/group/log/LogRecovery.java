package dev.tern.store.raft.group.log;

import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a log folder after a restart, and cuts it down to the longest sound run of entries that
 * carries on from the snapshot. To the guard, a log cut short is just an old disk.
 */
final class LogRecovery {
  private LogRecovery() {}

  /** Returns the segments kept, oldest first; the visitor may also see frames that are not. */
  static List<Segment> run(
      Path folder,
      LogPosition snapshot,
      SegmentLog.Quarantine quarantine,
      Consumer<LogFrame> visitor)
      throws IOException {
    List<Segment> all = new ArrayList<>();
    List<LogPosition> beyondDamage = new ArrayList<>();
    try {
      for (Path path : DurableFolders.list(folder)) {
        if (Segment.isSegment(path)) {
          all.add(Segment.open(path));
          beyondDamage.add(all.getLast().scan(visitor));
        }
      }
      return keepSoundRun(folder, all, beyondDamage, snapshot, quarantine);
    } catch (IOException | RuntimeException e) {
      for (Segment segment : all) {
        segment.close();
      }
      throw e;
    }
  }

  private static List<Segment> keepSoundRun(
      Path folder,
      List<Segment> all,
      List<LogPosition> beyondDamage,
      LogPosition snapshot,
      SegmentLog.Quarantine quarantine)
      throws IOException {
    int from = 0;
    int to = 0;
    for (; to < all.size(); to++) {
      long first = all.get(to).firstIndex;
      if (to == 0 || first != all.get(to - 1).nextIndex()) {
        if (first > snapshot.index() + 1) {
          break;
        }
        from = to; // The snapshot covers the gap.
      }
    }
    List<Segment> kept = new ArrayList<>(all.subList(from, to));
    kept.removeIf(segment -> segment.usedBytes() == 0);
    if (!carriesOn(kept, snapshot)) {
      kept.clear();
    }

    LogPosition end = kept.isEmpty() ? snapshot : kept.getLast().last();
    LogPosition synced = SyncedIndexFile.read(folder);
    LogPosition seen = synced;
    boolean markDamaged = SyncedIndexFile.isDamaged(folder);
    int firstSuspect = Math.max(to - 1, 0);
    for (int i = firstSuspect; i < all.size(); i++) {
      Segment suspect = all.get(i);
      // Even an empty segment shows that the one before it was complete.
      LogPosition before = new LogPosition(i < to ? 0 : end.term(), suspect.firstIndex - 1);
      seen = seen.max(before).max(suspect.last()).max(beyondDamage.get(i));
      if (markDamaged && i == all.size() - 1 && suspect.hasRemains()) {
        // Only the mark could have told that these are a torn write, or a recycled file's.
        seen = seen.max(new LogPosition(Math.max(end.term(), 1), end.index() + 1));
      }
      if (suspect.isUnreadable()) {
        // What could not be read may be entries, and is not known to be a torn write.
        seen = seen.max(new LogPosition(Math.max(end.term(), 1), end.index() + 1));
      }
    }
    if (!end.reaches(seen)) {
      Path aside = quarantine.admit(seen);
      // Moved, not copied: what cannot be read today may be readable tomorrow.
      for (Segment suspect : all.subList(firstSuspect, all.size()).reversed()) {
        Path remains = aside.resolve(suspect.path.getFileName());
        if (kept.contains(suspect)) {
          suspect.moveLeavingSoundPart(remains);
        } else {
          Files.move(suspect.path, remains);
        }
      }
      DurableFolders.sync(aside);
      SyncedIndexFile.erase(folder);
      DurableFolders.sync(folder);
    } else if (markDamaged) {
      // Later marks are not synced, so a power cut would bring the damage back beside a torn write.
      SyncedIndexFile.erase(folder);
      DurableFolders.sync(folder);
    }
    for (Segment segment : all.reversed()) {
      if (!kept.contains(segment)) {
        segment.close();
        Files.deleteIfExists(segment.path);
      }
    }
    if (kept.size() < all.size()) {
      DurableFolders.sync(folder);
    }
    if (!kept.isEmpty()) {
      // The cut syncs what a killed process had written, and what is written again here.
      kept.getLast().rewriteAfter(synced);
      kept.getLast().cutAt(kept.getLast().nextIndex());
    }
    return kept;
  }

  /** A crash while a snapshot was being installed leaves a log that it has superseded. */
  private static boolean carriesOn(List<Segment> run, LogPosition snapshot) {
    for (Segment segment : run) {
      if (snapshot.index() < segment.nextIndex()) {
        return snapshot.index() < segment.firstIndex
            || segment.position(snapshot.index()).equals(snapshot);
      }
    }
    return false;
  }
}
