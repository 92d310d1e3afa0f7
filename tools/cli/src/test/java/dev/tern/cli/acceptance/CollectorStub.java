package dev.tern.cli.acceptance;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.ResourceSpans;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes spans as an OpenTelemetry collector does, and decodes them by the published schema. */
final class CollectorStub implements AutoCloseable {
  record Seen(String trace, String id, String parent, String name, Map<String, String> attributes) {
    /** As in {@code Player/earn at oregon-1: confirmed}. */
    String summary() {
      return name
          + " at "
          + attributes.get("service.instance.id")
          + ": "
          + attributes.get("tern.status");
    }
  }

  private final List<Seen> spans = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  CollectorStub() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/traces", this::take);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/traces";
  }

  List<Seen> spans() {
    return List.copyOf(spans);
  }

  private void take(HttpExchange exchange) throws IOException {
    try (exchange) {
      for (ResourceSpans node :
          ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList()) {
        node.getScopeSpansList()
            .forEach(scope -> scope.getSpansList().forEach(it -> keep(node, it)));
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private void keep(ResourceSpans node, Span span) {
    Map<String, String> attributes =
        Stream.concat(
                node.getResource().getAttributesList().stream(), span.getAttributesList().stream())
            .collect(Collectors.toMap(KeyValue::getKey, it -> it.getValue().getStringValue()));
    spans.add(
        new Seen(
            hex(span.getTraceId()),
            hex(span.getSpanId()),
            hex(span.getParentSpanId()),
            span.getName(),
            attributes));
  }

  private static String hex(ByteString id) {
    return HexFormat.of().formatHex(id.toByteArray());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
