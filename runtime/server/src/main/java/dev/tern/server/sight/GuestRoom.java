package dev.tern.server.sight;

import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.group.log.DurableFolders;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Whether a node's disk has room for other regions' guests, beside a reserve for the node's own
 * store. Its own replicas would stop on a full disk, while a standby only falls behind.
 */
public final class GuestRoom {
  /** For the logs. */
  private static final long LEAST_RESERVE_BYTES = 512 << 20;

  /** For merges, and what snapshots keep alive. It comes to about half of the tables. */
  private static final int STORED_PARTS = 4;

  /** Guests go on once there is one part in this many more, so that they do not go by fits. */
  private static final int SLACK_PARTS = 4;

  /** Guests that take no more still apply their logs, and merge. */
  private static final int GUEST_PARTS = 16;

  /** Two guests' longest logs. A disk is tight once it is a third full, or with this half full. */
  private static final long LOGS_BYTES = 8L << 30;

  private static final long MEASURE_EVERY_NANOS = 1_000_000_000;

  /** The files are added up only so often, or once the free room has changed by one such part. */
  private static final int MEASURES_A_WALK = 30;

  private static final int CHANGE_PARTS = 32;

  private final Path store;
  private final Path guests;
  private long measureAtNanos = System.nanoTime();
  private int measuresToWalk;
  private long freeAtWalkBytes;
  private long ownFileBytes;
  private long guestFileBytes;
  private volatile long lackingBytes;
  private volatile boolean tight;

  /** {@code store} is the folder of the node's own. */
  public GuestRoom(Path store, Path guests) {
    this.store = store;
    this.guests = guests;
  }

  /** Where a node keeps its guests. */
  public static Path folderIn(Path dataDir) {
    return dataDir.resolve("guests");
  }

  /** What files take on the disk. A snapshot's links count the tables twice. */
  static long usedBytes(long fileBytes) {
    return fileBytes * 2 / 3;
  }

  /** {@code storedBytes} counts a file again for each link to it. */
  static long reserveBytes(long storedBytes) {
    return LEAST_RESERVE_BYTES + storedBytes / STORED_PARTS;
  }

  /** Whether the guests are to give way. It reads the disk now and then. One thread may call it. */
  public boolean isShort() {
    if (System.nanoTime() - measureAtNanos >= 0) {
      measureAtNanos = System.nanoTime() + MEASURE_EVERY_NANOS;
      long freeBytes = DurableFolders.usableBytes(store);
      if (--measuresToWalk <= 0
          || Math.abs(freeBytes - freeAtWalkBytes) > freeBytes / CHANGE_PARTS) {
        measuresToWalk = MEASURES_A_WALK;
        freeAtWalkBytes = freeBytes;
        ownFileBytes = NodeRoom.bytesIn(store.toFile());
        guestFileBytes = NodeRoom.bytesIn(guests.toFile());
      }
      note(ownFileBytes, guestFileBytes, freeBytes);
    }
    return lackingBytes > 0;
  }

  /** As of the last {@link #isShort}. Any thread may ask. */
  public DiskRoom level() {
    if (lackingBytes > 0) {
      return DiskRoom.SHORT;
    }
    return tight ? DiskRoom.TIGHT : DiskRoom.AMPLE;
  }

  void note(long storedBytes, long guestBytes, long freeBytes) {
    long usedBytes = usedBytes(storedBytes + guestBytes);
    long ampleBytes = usedBytes + Math.min(usedBytes, LOGS_BYTES);
    tight = freeBytes < ampleBytes + (tight ? ampleBytes / SLACK_PARTS : 0);
    long reserveBytes = reserveBytes(storedBytes) + guestBytes / GUEST_PARTS;
    lackingBytes =
        lackingBytes > 0 || freeBytes < reserveBytes
            ? Math.max(0, reserveBytes + reserveBytes / SLACK_PARTS - freeBytes)
            : 0;
  }

  /** What the operator is to be told of a node. Any thread may ask. */
  public Optional<String> problem(String node) {
    long lacking = lackingBytes;
    return lacking == 0
        ? Optional.empty()
        : Optional.of(
            "%s lacks %d MiB of disk, so the standbys and spares on it take no more. Add disk or store nodes"
                .formatted(node, Math.ceilDiv(lacking, 1 << 20)));
  }
}
