package dev.tern.server.sight;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Trace;
import dev.tern.core.ActorId;
import dev.tern.core.port.Loop;
import dev.tern.core.sight.Tracer;
import dev.tern.server.config.NodeConfig;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends hosts' spans to an OpenTelemetry collector, in batches, from a thread of the SDK's. */
public final class SpanSender implements AutoCloseable {
  private static final Duration SEND_EVERY = Duration.ofSeconds(1);

  private final SdkTracerProvider provider;
  private final int mostASecond;

  public SpanSender(NodeConfig config, URI collector) {
    Attributes node =
        Attributes.builder()
            .put("service.name", "tern")
            .put("service.namespace", config.cluster())
            .put("service.instance.id", config.name())
            .put("cloud.region", config.region())
            .put("cloud.availability_zone", config.zone())
            .build();
    var exporter = OtlpHttpSpanExporter.builder().setEndpoint(collector.toString()).build();
    provider =
        SdkTracerProvider.builder()
            .setResource(Resource.create(node))
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter).setScheduleDelay(SEND_EVERY).build())
            .build();
    mostASecond = Math.ceilDiv(config.sight().spansASecond(), config.host().loops());
  }

  /** A tracer for one loop. */
  public Tracer tracer(Loop loop) {
    return new LoopTracer(loop);
  }

  @Override
  public void close() {
    provider.shutdown().join(2, TimeUnit.SECONDS);
  }

  /**
   * Any caller may ask for a trace, so spans are rationed, or callers would choose a call's cost.
   */
  private final class LoopTracer implements Tracer {
    private final Loop loop;
    private long second;
    private int begun;

    LoopTracer(Loop loop) {
      this.loop = loop;
    }

    @Override
    public @Nullable Leg begin(Trace parent, ActorMethod method, ActorId actor, boolean forwarded) {
      long now = loop.millis() / 1000;
      begun = now == second ? begun + 1 : 1;
      second = now;
      if (begun > mostASecond) {
        return null;
      }
      SpanContext remote =
          SpanContext.createFromRemoteParent(
              parent.traceId(), parent.spanId(), TraceFlags.getSampled(), TraceState.getDefault());
      var span =
          provider
              .get("dev.tern")
              .spanBuilder(method.type().name() + "/" + method.name())
              .setParent(Context.root().with(Span.wrap(remote)))
              .setSpanKind(SpanKind.SERVER)
              .setAttribute("rpc.system", "tern")
              .setAttribute("rpc.service", method.type().name())
              .setAttribute("rpc.method", method.name())
              .setAttribute("tern.key", actor.key())
              .setAttribute("tern.forwarded", forwarded)
              .startSpan();
      long id = HexFormat.fromHexDigitsToLong(span.getSpanContext().getSpanId());
      return new Open(span, new Trace(parent.traceHigh(), parent.traceLow(), id));
    }
  }

  /** A rejection's reason is the application's, and may quote its data, so it is left out. */
  private record Open(Span span, Trace trace) implements Tracer.Leg {
    @Override
    public void end(@Nullable Answer answer) {
      String status =
          switch (answer) {
            case null -> "redirected";
            case Answer.Confirmed _ -> "confirmed";
            case Answer.Tentative _ -> "tentative";
            case Answer.Rejected _ -> "rejected";
            case Answer.Invalid _ -> "invalid";
            case Answer.Refused it -> failed("refused", it.reason());
            case Answer.InDoubt it -> failed("in_doubt", it.reason());
          };
      span.setAttribute("tern.status", status).end();
    }

    private String failed(String status, String reason) {
      span.setStatus(StatusCode.ERROR, reason);
      return status;
    }
  }
}
