package dev.tern.core.sight;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Trace;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.data.StateQuery;
import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How long one host's calls take, and which actors get them. Use it only on the host's loop. */
public final class CallMeters {
  /** Follows one attempt that was sampled, or is traced, to its answer. */
  public final class Probe {
    private final long beganNanos = loop.nanos();
    private final ActorId actor;
    private final ActorMethod method;
    private final long weight;
    private final Tracer.@Nullable Leg leg;

    private Probe(ActorId actor, ActorMethod method, long weight, Tracer.@Nullable Leg leg) {
      this.actor = actor;
      this.method = method;
      this.weight = weight;
      this.leg = leg;
    }

    /** The call as this host is to run it, so that what it leads to hangs under its span. */
    public CallMessage.Call adopt(CallMessage.Call call) {
      return leg == null ? call : call.withTrace(leg.trace());
    }

    public void end(@Nullable Answer answer) {
      if (weight > 0) {
        latencies
            .computeIfAbsent(
                new MethodName(method.type().name(), method.name()), _ -> new Histogram())
            .record((loop.nanos() - beganNanos) / 1000, weight);
      }
      // A caller repeats what could not reach the actor, which makes the actor no hotter.
      boolean unreached =
          answer instanceof Answer.Refused it
              && (it.cause() == Answer.Cause.REGION_UNREACHABLE
                  || it.cause() == Answer.Cause.NOT_OWNER);
      if (weight > 0 && !unreached && !(method instanceof StateQuery)) {
        heat.add(actor, weight);
      }
      if (leg != null) {
        leg.end(answer);
      }
    }
  }

  /** Only methods in the host's catalog get this far, so there are few of these. */
  public record MethodName(String type, String method) {}

  private final Loop loop;
  private final CallSampler sampler = new CallSampler();
  private final HotActors heat = new HotActors();
  private final Map<MethodName, Histogram> latencies = new HashMap<>();
  private Tracer tracer = Tracer.NONE;

  public CallMeters(Loop loop) {
    this.loop = loop;
  }

  public void traceWith(Tracer port) {
    tracer = port;
  }

  /**
   * Null for nearly every call of a busy host. A forwarded call is timed where it came in, not
   * here.
   */
  public @Nullable Probe probe(CallMessage.Call call, ActorMethod method, boolean forwarded) {
    long weight = sampler.weigh();
    return weight == 0 && call.trace() == null ? null : follow(call, method, forwarded, weight);
  }

  private Probe follow(CallMessage.Call call, ActorMethod method, boolean forwarded, long weight) {
    Tracer.Leg leg =
        call.trace() instanceof Trace parent
            ? tracer.begin(parent, method, call.actor(), forwarded)
            : null;
    return new Probe(call.actor(), method, forwarded ? 0 : weight, leg);
  }

  /** A copy, of all time. */
  public Map<MethodName, Histogram> latencies() {
    Map<MethodName, Histogram> copies = new HashMap<>();
    latencies.forEach((name, it) -> copies.put(name, it.copy()));
    return copies;
  }

  /** Ends a period of a few seconds, and returns its hottest actors. */
  public List<HotActors.Spot> nextPeriod() {
    sampler.nextPeriod();
    return heat.take();
  }
}
