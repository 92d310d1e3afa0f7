package dev.tern.testkit.simulation;

import static java.util.function.UnaryOperator.identity;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.function.UnaryOperator;

/** One protocol played once, from start to end, with calls from every region going on around it. */
enum Script {
  /** Every region uses two new names at the same moment. */
  CLAIM("claim", "commit", "Forward") {
    @Override
    void begin(Simulation run) {
      callFromEverywhere(run, 0, 400);
    }
  },
  /** An actor is pulled to a second region, and at once to a third. */
  HANDOVER("Pull", "Handover", "Taken", "follow") {
    @Override
    void prepare(Simulation run) {
      append(run, run.workload.clients().getFirst(), SINGLE, identity());
    }

    @Override
    void begin(Simulation run) {
      append(run, clientIn(run, 1), SINGLE, Request::withMoveHere);
      later(run, 150, () -> append(run, clientIn(run, 2), SINGLE, Request::withMoveHere));
      callFromEverywhere(run, 300, 1200);
    }
  },
  JOIN("propose", "fence", "Subscribe") {
    @Override
    void prepare(Simulation run) {
      callFromEverywhere(run, 0);
    }

    @Override
    void begin(Simulation run) {
      run.nemesis.join();
      callFromEverywhere(run, 0, 1000, 2000, 3000);
    }
  },
  /** The region that owns both actors leaves, with an update of its own still tentative. */
  LEAVE("propose", "Handover", "Bequest", "Bequeathed") {
    @Override
    void prepare(Simulation run) {
      append(run, clientIn(run, 0), SINGLE, identity());
      append(run, clientIn(run, 0), MULTI, identity());
      append(run, clientIn(run, 2), ABROAD, identity());
      callFromEverywhere(run, 1000);
    }

    @Override
    void begin(Simulation run) {
      List<SimRegion> regions = run.cluster.regions();
      run.nemesis.leave(regions.get(0), regions.get(1));
      later(run, 300, () -> append(run, clientIn(run, 0), ABROAD, identity()));
      callFromEverywhere(run, 200, 600, 1500);
    }
  };

  private static final ProbedActor SINGLE = new ProbedActor(Instances.SINGLE, "one");
  private static final ProbedActor MULTI = new ProbedActor(Instances.MULTI, "many");
  private static final ProbedActor ABROAD = new ProbedActor(Instances.MULTI, "abroad");

  /** Steps that the protocol must be seen to take, or the script has ceased to play it. */
  final String landmarks;

  Script(String... landmarks) {
    this.landmarks = String.join(" ", landmarks);
  }

  /** What happens beforehand, undisturbed. */
  void prepare(Simulation run) {}

  abstract void begin(Simulation run);

  private static void callFromEverywhere(Simulation run, long... delaysMs) {
    for (long delayMs : delaysMs) {
      later(run, delayMs, () -> run.workload.clients().forEach(client -> callBoth(run, client)));
    }
  }

  private static void callBoth(Simulation run, SimClient client) {
    for (ProbedActor subject : List.of(SINGLE, MULTI)) {
      append(run, client, subject, identity());
      run.recorder.read(client, subject, View.TENTATIVE, identity());
    }
  }

  private static void append(
      Simulation run, SimClient client, ProbedActor subject, UnaryOperator<Request> options) {
    run.recorder.append(client, subject, Intent.Append.plain(run.workload.nextTag()), options);
  }

  private static SimClient clientIn(Simulation run, int region) {
    return run.cluster.regions().get(region).clients().getFirst();
  }

  private static void later(Simulation run, long delayMs, Runnable task) {
    run.cluster.world().after(delayMs * World.MS, task);
  }
}
