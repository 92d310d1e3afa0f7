package dev.tern.cli.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.standby.LeftoverLog;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.server.StoppedNodes;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import dev.tern.store.raft.node.StoppedLogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** The stopped nodes that a command was given, which stay stopped until it ends. */
final class StoppedDisks implements AutoCloseable {
  private final StoppedNodes nodes = new StoppedNodes();
  private final Map<Integer, StoppedLogs> open = new TreeMap<>();
  private final Consumer<String> say;

  private StoppedDisks(Consumer<String> say) {
    this.say = say;
  }

  /**
   * Runs a job on what the nodes of some files hold.
   *
   * @param regions those of which they may hold something; it is asked only if there is a file
   */
  static <T> T with(
      List<Path> files,
      Supplier<List<Topology.Region>> regions,
      Consumer<String> say,
      Function<Leftovers, T> job) {
    if (files.isEmpty()) {
      return job.apply(Leftovers.NONE);
    }
    List<Topology.Region> wanted = regions.get();
    if (wanted.isEmpty()) {
      say.accept(
          "That has been done already, so those disks are not read. 'tern backup --stopped' saves what they hold.");
      return job.apply(Leftovers.NONE);
    }
    try (StoppedDisks disks = new StoppedDisks(say)) {
      files.forEach(file -> disks.nodes.add(ConfigFile.read(file)));
      return job.apply(disks.read(wanted));
    } catch (IOException | UncheckedIOException e) {
      throw new RecoveryFailed("Cannot read what is left on those disks: " + e.getMessage(), e);
    }
  }

  private Leftovers read(List<Topology.Region> regions) throws IOException {
    List<String> missing = new ArrayList<>();
    for (Topology.Region region : regions) {
      if (nodes.find(StoppedNodes.guestOf(region), say) instanceof StoppedNodes.Found found
          && found.region().equals(region.name())) {
        open.put(region.id(), found.openLogs(Path.of(System.getProperty("java.io.tmpdir")), say));
      } else {
        missing.add(region.name());
      }
    }
    if (open.isEmpty()) {
      throw new BadConfig(
          "none of these nodes has a disk of %s; name another"
              .formatted(String.join(" or ", missing)));
    }
    missing.forEach(it -> say.accept("None of those disks holds " + it + "."));
    Map<Integer, IntFunction<List<LeftoverLog>>> logs = new TreeMap<>();
    open.forEach((id, it) -> logs.put(id, it::of));
    return new Leftovers(logs, say);
  }

  @Override
  public void close() {
    try (nodes) {
      open.values().forEach(StoppedLogs::close);
    }
  }
}
