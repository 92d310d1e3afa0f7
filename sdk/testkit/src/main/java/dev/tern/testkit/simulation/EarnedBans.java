package dev.tern.testkit.simulation;

import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.ProbedActor;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a call is quarantined only after enough runs of its method were stopped: three of its
 * client, three on its actor, or sixteen in all. It counts what was dealt, and asks no host.
 */
final class EarnedBans {
  private record Origin(SimClient client, ProbedActor subject) {}

  private static final int OF_CLIENT_OR_ACTOR = 3;
  private static final int OF_METHOD = 16;

  private final List<StopInjector.StoppedRun> stops;

  /** By arguments, of which each append has its own. */
  private final Map<ByteBuffer, Origin> origins = new HashMap<>();

  /** {@code stops} grows as they are dealt. */
  EarnedBans(List<StopInjector.StoppedRun> stops) {
    this.stops = stops;
  }

  void called(SimClient client, ProbedActor subject, Request request) {
    origins.put(ByteBuffer.wrap(request.arguments()), new Origin(client, subject));
  }

  void check(SimClient client, ProbedActor subject, Request request) {
    int ofClient = 0;
    int ofActor = 0;
    int ofMethod = 0;
    for (StopInjector.StoppedRun stop : stops) {
      if (stop.method().equals(request.method().name())) {
        Origin origin = origins.get(stop.arguments());
        ofClient += origin != null && origin.client().equals(client) ? 1 : 0;
        ofActor += origin != null && origin.subject().equals(subject) ? 1 : 0;
        ofMethod++;
      }
    }
    if (Math.max(ofClient, ofActor) < OF_CLIENT_OR_ACTOR && ofMethod < OF_METHOD) {
      throw new AssertionError(
          "%s on %s was quarantined after only %d stops of its client, %d on its actor and %d in all"
              .formatted(request.method().name(), subject, ofClient, ofActor, ofMethod));
    }
  }
}
