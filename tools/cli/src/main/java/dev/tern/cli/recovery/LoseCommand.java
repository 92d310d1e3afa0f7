package dev.tern.cli.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.LostRegions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tern lose}. */
@Command(
    name = "lose",
    description = {
      "Power a region off, and declare it lost for good. This cannot be undone.",
      "It refuses while the region can be promoted, since 'tern promote' loses far less.",
      "It runs the configuration's fence.command. In a local cluster it kills the region's nodes.",
      "Its actors stay out of reach until 'tern restore'."
    })
public final class LoseCommand implements Runnable {
  @ArgGroup(multiplicity = "1")
  ClusterConnection entrance;

  @Parameters(paramLabel = "REGION")
  String region;

  @Option(
      names = "--accept-data-loss",
      required = true,
      description =
          "All that the region confirmed after its last backup is given up, but for what the restore is given of its disks and its standby.")
  boolean accepted;

  @Option(
      names = "--stopped",
      paramLabel = "FILE",
      description =
          "As for 'tern promote', when that has refused since it cannot keep what this disk holds. The region is then lost though it has a standby, so that a restore can. May be repeated.")
  List<Path> stopped = new ArrayList<>();

  @Spec CommandSpec command;

  @Override
  public void run() {
    Topology after =
        StoppedDisks.with(
            stopped,
            () ->
                entrance.runFencing(region, (_, envoy, _) -> Leftovers.regionToLose(envoy, region)),
            command.commandLine().getOut()::println,
            left ->
                entrance.runFencing(
                    region,
                    (loop, envoy, fence) ->
                        LostRegions.declare(
                            envoy, region, fence, new GuestSites(loop, null), left)));

    entrance.noteLost(after);
    command
        .commandLine()
        .getOut()
        .printf(
            "%s is fenced and lost, and no other region will heed it again. If you want it back, start new nodes under its name, at other addresses. Then run 'tern restore'.%n",
            region);
    for (Topology.Region guest : after.runningOn(region)) {
      command
          .commandLine()
          .getOut()
          .printf(
              "%s ran on its machines. Before either step, promote it or declare it lost.%n",
              guest.name());
    }
  }
}
