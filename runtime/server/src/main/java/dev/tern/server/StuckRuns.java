package dev.tern.server;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.server.guard.RunningMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs that nothing on this node can end. If every loop of the region is held by one, none can
 * store its ban. So a node that exits for them leaves a note, and bans them when it starts again.
 */
final class StuckRuns {
  private static final Logger LOG = LoggerFactory.getLogger(StuckRuns.class);
  private static final int PARDONS = 10;
  private static final long PARDON_GAP_MS = 500;

  private final Path note;
  private final long buildDigest;
  private final Set<RunningMethod> stuck = ConcurrentHashMap.newKeySet();

  StuckRuns(Path note, long buildDigest) {
    this.note = note;
    this.buildDigest = buildDigest;
  }

  void add(RunningMethod run) {
    stuck.add(run);
  }

  /**
   * Hosts report a ban at their own pace, so a pardon is said several times, unless the method is
   * stuck again by then.
   */
  void free(RunningMethod run, Loop loop, Runnable pardon) {
    stuck.remove(run);
    for (int i = 0; i < PARDONS; i++) {
      loop.scheduleMs(
          i * PARDON_GAP_MS,
          () -> {
            if (!stuck.contains(run)) {
              pardon.run();
            }
          });
    }
  }

  /** A note that is lost costs one more exit, so it is not synced. */
  void leaveNote() {
    Output out = new Output().writeLong(buildDigest);
    for (RunningMethod run : stuck) {
      out.writeInt(run.actor().type()).writeString(run.actor().key()).writeInt(run.method());
    }
    try {
      Files.write(note, out.toBytes());
    } catch (IOException e) {
      LOG.warn("Cannot write {} ({}), so the node may meet the run again", note, e.toString());
    }
  }

  /** The runs for which this same build last exited. They are given once. */
  List<RunningMethod> takeNote() {
    List<RunningMethod> runs = new ArrayList<>();
    try {
      if (Files.exists(note)) {
        Input in = new Input(Files.readAllBytes(note));
        Files.delete(note);
        boolean sameBuild = in.readLong() == buildDigest;
        while (sameBuild && in.remaining() > 0) {
          runs.add(new RunningMethod(ActorId.of(in.readInt(), in.readString()), in.readInt()));
        }
      }
    } catch (IOException | Malformed e) {
      LOG.warn("Cannot read {} ({}), so the node may meet the run again", note, e.toString());
    }
    return runs;
  }
}
