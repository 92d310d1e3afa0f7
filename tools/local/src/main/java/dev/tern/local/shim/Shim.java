package dev.tern.local.shim;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Steers the shim of one node, from any process, whether or not the node is running.
 *
 * @param folder holds the control file and the undo journal
 * @param data the node's disk, as a real path
 */
public record Shim(Path folder, Path data) {
  /** The address that the link emulator connects from, so that it counts as a server. */
  public static final String EMULATOR_SOURCE = "127.1.255.254";

  /** The 99th percentile of the standard normal distribution. */
  private static final double Z_99 = 2.3263;

  // The words of `struct control` in shim.h.
  private static final int CLOCK_OFFSET_NS = 0;
  private static final int SYNC_P50_NS = 1;
  private static final int SYNC_SIGMA = 2;
  private static final int SYNC_MAX_NS = 3;
  private static final int DISK_FULL = 4;
  private static final int ISOLATED = 5;
  private static final int WORDS = 6;

  /**
   * Begins a run of the node, in which all that is on its disk counts as synced.
   *
   * @param ordinal differs from that of every other node
   * @param port where the node itself listens
   * @return what to add to the node's environment
   */
  public Map<String, String> beginRun(Path library, int ordinal, int port) {
    try {
      Files.deleteIfExists(journal());
      Files.createFile(journal());
      Files.write(control(), new byte[0], CREATE, WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Map.of(
        "LD_PRELOAD", library.toString(),
        "TERN_SHIM_CONTROL", control().toString(),
        "TERN_SHIM_JOURNAL", journal().toString(),
        "TERN_SHIM_DATA", data.toString(),
        "TERN_SHIM_SOURCE", "127.1." + ordinal / 250 + "." + (ordinal % 250 + 1),
        "TERN_SHIM_PORT", Integer.toString(port));
  }

  /** Puts each file back as it was when last synced. The node must never run on after this. */
  public void dropUnsyncedWrites() {
    try {
      if (Files.exists(journal())) {
        UndoJournal.apply(journal(), data);
        Files.delete(journal());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void delaySyncs(double p50Ms, double p99Ms, double maxMs) {
    set(SYNC_SIGMA, Double.doubleToLongBits(p50Ms > 0 ? Math.log(p99Ms / p50Ms) / Z_99 : 0));
    set(SYNC_MAX_NS, Double.doubleToLongBits(maxMs * 1e6));
    set(SYNC_P50_NS, Double.doubleToLongBits(p50Ms * 1e6));
  }

  public void offsetClock(long offsetMs) {
    set(CLOCK_OFFSET_NS, offsetMs * 1_000_000);
  }

  public void fillDisk(boolean full) {
    set(DISK_FULL, full ? 1 : 0);
  }

  public void isolate(boolean isolated) {
    set(ISOLATED, isolated ? 1 : 0);
  }

  /** Writes through a mapping, so that the node never reads half a word. */
  private void set(int word, long value) {
    try (Arena arena = Arena.ofConfined();
        FileChannel file = FileChannel.open(control(), CREATE, READ, WRITE)) {
      file.map(MapMode.READ_WRITE, 0, WORDS * Long.BYTES, arena).setAtIndex(JAVA_LONG, word, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path control() {
    return folder.resolve("shim.control");
  }

  private Path journal() {
    return folder.resolve("shim.journal");
  }
}
