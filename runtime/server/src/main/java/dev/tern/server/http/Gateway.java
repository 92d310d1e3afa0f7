package dev.tern.server.http;

import dev.tern.core.caller.Caller;
import dev.tern.core.cluster.Routes;
import dev.tern.transport.Endpoint;
import dev.tern.transport.TrafficCounters;

/** A loop that serves HTTP, and its way to the actors. Use the caller and routes only on it. */
public record Gateway(Endpoint endpoint, Caller caller, Routes routes) {
  /** Counts a call's first response if it tells of a failure, which no host may have seen. */
  Response counted(Response first) {
    if (first.code() == 429 || first.code() >= 500) {
      TrafficCounters.of(endpoint).failedCalls().increment();
    }
    return first;
  }
}
