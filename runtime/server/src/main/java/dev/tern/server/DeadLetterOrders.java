package dev.tern.server;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.effects.DeadLetter;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.schema.Catalog;
import dev.tern.core.state.Effect.Send;
import dev.tern.server.http.Gateway;
import dev.tern.server.json.JsonCalls;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Takes an operator's order about dead letters to their sender, and its report back as JSON. */
record DeadLetterOrders(Catalog catalog, Gateway gateway) {
  private static final JsonFactory JSON = new JsonFactory();

  /** Any thread may call it. */
  CompletableFuture<byte[]> give(String typeName, String key, DeadLetterOrder order) {
    ActorType<?> type = catalog.type(typeName);
    if (type == null || key.isEmpty()) {
      return CompletableFuture.failedFuture(
          new IllegalArgumentException("name the sender by one of this build's types, and a key"));
    }
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    gateway
        .endpoint()
        .execute(() -> gateway.caller().call(order.toRequest(type, key), answer::complete));
    return answer.thenApply(
        given ->
            switch (given) {
              case Answer.Confirmed it ->
                  render(DeadLetterOrder.Report.of(Objects.requireNonNull(it.result())));
              case Answer.Invalid it -> throw new IllegalArgumentException(it.reason());
              default -> throw new IllegalStateException("the sender did not report: " + given);
            });
  }

  private byte[] render(DeadLetterOrder.Report report) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(out)) {
      json.writeStartObject();
      json.writeNumberField("matched", report.matched());
      json.writeArrayFieldStart("letters");
      for (DeadLetter dead : report.letters()) {
        render(dead, json);
      }
      json.writeEndArray();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  private void render(DeadLetter dead, JsonGenerator json) throws IOException {
    Send letter = dead.letter();
    ActorId to = letter.to();
    ActorMethod method = catalog.method(to, letter.method());
    json.writeStartObject();
    json.writeNumberField("number", dead.number());
    json.writeStringField("failed", Instant.ofEpochMilli(dead.failedMs()).toString());
    json.writeStringField("cause", dead.cause().name().toLowerCase(Locale.ROOT));
    json.writeStringField("reason", dead.cause().phrase());
    String type = catalog.type(to.type()) instanceof ActorType<?> it ? it.name() : "#" + to.type();
    json.writeStringField("to", type + "/" + to.key());
    json.writeStringField("method", method == null ? "#" + letter.method() : method.name());
    if (method != null
        && JsonCalls.argumentsAsJson(method, letter.arguments()) instanceof String it) {
      json.writeFieldName("arguments");
      json.writeRawValue(it);
    } else {
      json.writeBinaryField("arguments", letter.arguments());
    }
    json.writeEndObject();
  }
}
