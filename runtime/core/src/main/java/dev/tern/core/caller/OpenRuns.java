package dev.tern.core.caller;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the updates that one turn sends to a multi-instance actor, from whichever streams, so
 * that they leave as one run. A lone one leaves as a plain call.
 */
final class OpenRuns {
  /** A larger call gains nothing by company. */
  private static final int MOST_CALL_BYTES = 4 << 10;

  private static final int FULL_BYTES = 32 << 10;

  private static final class Open {
    final RequestTracker.Link link;
    final List<CallMessage.Call> calls = new ArrayList<>(1);
    int bytes;

    Open(RequestTracker.Link link) {
      this.link = link;
    }
  }

  private final Loop loop;
  private final Consumer<CallMessage.Call> unsent;
  private final LinkedHashMap<ActorId, Open> byActor = new LinkedHashMap<>();
  private boolean scheduled;

  /** {@code unsent} is given each call of a run that could not leave, in order. */
  OpenRuns(Loop loop, Consumer<CallMessage.Call> unsent) {
    this.loop = loop;
    this.unsent = unsent;
  }

  static boolean suits(PendingRequest exchange) {
    return exchange.request instanceof Request it
        && Caller.mayBeTentative(it)
        && it.arguments().length <= MOST_CALL_BYTES;
  }

  /** Sends the run of an exchange's actor, unless the exchange can join it. Nothing may pass it. */
  void makeWayFor(PendingRequest exchange, RequestTracker.@Nullable Link link, int region) {
    if (!byActor.isEmpty()
        && byActor.get(exchange.actor) instanceof Open run
        && !(suits(exchange)
            && run.link == link
            && run.calls.getFirst().region() == region
            && run.calls.size() < CallMessage.Run.MOST_CALLS
            && run.bytes < FULL_BYTES)) {
      byActor.remove(exchange.actor);
      send(run);
    }
  }

  /** Follows {@link #makeWayFor}. */
  void add(CallMessage.Call call, RequestTracker.Link link) {
    Open run = byActor.get(call.actor());
    if (run == null) {
      run = new Open(link);
      byActor.put(call.actor(), run);
    }
    run.calls.add(call);
    run.bytes += call.weightBytes();
    if (!scheduled) {
      scheduled = true;
      loop.execute(this::sendAll);
    }
  }

  private void sendAll() {
    scheduled = false;
    while (!byActor.isEmpty()) {
      send(byActor.pollFirstEntry().getValue());
    }
  }

  private void send(Open run) {
    List<CallMessage.Call> calls = run.calls;
    if (!run.link.peer.send(calls.size() == 1 ? calls.getFirst() : new CallMessage.Run(calls))) {
      calls.forEach(unsent);
    }
  }
}
