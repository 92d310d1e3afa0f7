package dev.tern.cli.recovery;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.recovery.Standbys;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tern standby}. */
@Command(
    name = "standby",
    description = "Turn on or off the standbys that 'tern promote' needs.",
    synopsisSubcommandLabel = "COMMAND")
public final class StandbyCommand {
  private static final long POLL_MS = 500;

  /** A region that has chosen no standby by then can have none, or is out of reach. */
  private static final long CHOICE_WITHIN_MS = 20_000;

  @ArgGroup(multiplicity = "1")
  ClusterConnection entrance;

  @Spec CommandSpec command;

  @Command(
      description =
          "Give every region a standby, which takes twice the disk, and wait until they are filled. They go on filling if it is interrupted.")
  void on() {
    Topology topology = entrance.run((_, envoy) -> Standbys.turn(envoy, true));
    long startNanos = System.nanoTime();
    Set<String> said = new HashSet<>();
    while (true) {
      boolean choosing =
          System.nanoTime() - startNanos < TimeUnit.MILLISECONDS.toNanos(CHOICE_WITHIN_MS);
      if (report(topology, choosing, said)) {
        return;
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
      topology = entrance.run((_, envoy) -> Standbys.look(envoy));
    }
  }

  /** Says what is new, and returns whether nothing is left to wait for. */
  private boolean report(Topology topology, boolean choosing, Set<String> said) {
    boolean done = true;
    for (Topology.Region region :
        topology.regions().stream().filter(it -> !it.standing().gone()).toList()) {
      Standby plan = region.standby();
      String line =
          region.name()
              + " has no standby. One on PostgreSQL can have none, nor can one that reaches no other region.";
      if (topology.region(plan.region()) instanceof Topology.Region standby) {
        boolean filling = plan.phase() == Standby.Phase.FILLING;
        line =
            "The standby of %s in %s is %s."
                .formatted(region.name(), standby.name(), filling ? "being filled" : "ready");
        done &= !filling;
      } else if (choosing) {
        done = false;
        continue;
      }
      if (said.add(line)) {
        say(line);
      }
    }
    return done;
  }

  @Command(
      description =
          "Delete every standby, and end every lease. A destroyed region then goes back to its last backup.")
  void off(
      @Option(
              names = "--accept-data-loss",
              description =
                  "Also delete that of a region which does not serve, and may have no other copy.")
          boolean acceptsLoss) {
    Topology after =
        entrance.run(
            (_, envoy) ->
                acceptsLoss ? Standbys.turn(envoy, false) : Standbys.turnOffWhereServing(envoy));
    List<String> kept =
        after.regions().stream()
            .filter(it -> !it.standing().gone() && !it.standby().turnedOff())
            .map(Topology.Region::name)
            .toList();
    say(
        kept.isEmpty()
            ? "No region has a standby any more."
            : "Only the regions that serve have dropped their standbys. Those of %s may be their only copies, and are kept until they serve again. To delete them now, add --accept-data-loss."
                .formatted(kept));
  }

  @Command(
      description =
          "Have a region stop confirming once it has reached neither its standby nor its spare for so long, so that it can be promoted with no fence.")
  void lease(@Parameters(paramLabel = "SECONDS", description = "0 ends the leases.") int seconds) {
    entrance.run((_, envoy) -> Standbys.lease(envoy, seconds));
    say(
        seconds == 0
            ? "No region has a lease any more."
            : "Each region with a standby has a lease of " + seconds + " s.");
  }

  private void say(String line) {
    command.commandLine().getOut().println(line);
  }
}
