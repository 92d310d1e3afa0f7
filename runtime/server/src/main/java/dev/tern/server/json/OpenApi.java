package dev.tern.server.json;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorMethod.Kind;
import dev.tern.api.spi.ActorType;
import dev.tern.core.schema.Catalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Describes the hosted actors in OpenAPI 3.1. What all applications share is in openapi.json. */
public final class OpenApi {
  private final ObjectNode description = shared();
  private final JsonSchemas schemas = new JsonSchemas();

  private OpenApi() {}

  public static String of(Catalog catalog) {
    OpenApi writer = new OpenApi();
    for (ActorType<?> type : catalog.types()) {
      type.methods().stream().filter(it -> !it.isInternal()).forEach(writer::describe);
    }
    writer.schemas.defineStructs(writer.description.withObject("/components/schemas"));
    return writer.description.toPrettyString() + "\n";
  }

  private void describe(ActorMethod method) {
    String actor = method.type().name();
    boolean multi = method.type().instances() == Instances.MULTI;
    ObjectNode operation =
        description
            .withObject("/paths")
            .putObject("/v1/actors/" + actor + "/{key}/" + method.name())
            .putObject("post")
            .put("operationId", actor + "_" + method.name())
            .put(
                "summary",
                "%s of a %s-instance actor"
                    .formatted(
                        method.kind().name().toLowerCase(Locale.ROOT), multi ? "multi" : "single"));
    operation.putArray("tags").add(actor);
    ArrayNode parameters = operation.putArray("parameters");
    for (String name : options(method.kind(), multi)) {
      parameters.addObject().put("$ref", "#/components/parameters/" + name);
    }
    List<ObjectNode> arguments =
        method.parameters().stream()
            .map(it -> schemas.of(it.shape()).put("title", it.name()))
            .toList();
    long needed = method.parameters().stream().filter(it -> !it.added()).count();
    withJson(
            operation.putObject("requestBody"),
            JsonSchemas.tuple(arguments).put("minItems", (int) needed))
        .put("required", needed > 0);

    ObjectNode responses = operation.putObject("responses");
    answer(responses.putObject("200"), schemas.of(method.result()))
        .put("description", multi && method.kind() == Kind.QUERY ? "The view." : "Confirmed.");
    if (multi && method.kind() == Kind.UPDATE) {
      answer(responses.putObject("202"), JsonSchemas.orNull(schemas.of(method.result())))
          .put("description", "Tentative. The receipt tells the verdict.");
    }
    responses.putObject("default").put("$ref", "#/components/responses/Failure");
  }

  private static List<String> options(Kind kind, boolean multi) {
    List<String> names = new ArrayList<>(List.of("key"));
    if (kind != Kind.QUERY) {
      names.add("idempotencyKey");
      names.add("idempotencyKeyDate");
    }
    if (kind == Kind.UPDATE) {
      names.add("ifVersion");
    }
    if (kind == Kind.QUERY && multi) {
      names.add("minVersion");
      names.add("seen");
    }
    if (kind != Kind.TASK) {
      names.add(!multi ? "move" : kind == Kind.QUERY ? "view" : "wait");
    }
    return names;
  }

  private static ObjectNode answer(ObjectNode response, ObjectNode result) {
    ObjectNode schema = JsonSchemas.object();
    ArrayNode parts = schema.putArray("allOf").add(JsonSchemas.named("tern.Answer"));
    parts.addObject().putObject("properties").set("result", result);
    return withJson(response, schema);
  }

  private static ObjectNode withJson(ObjectNode holder, ObjectNode schema) {
    holder.putObject("content").putObject("application/json").set("schema", schema);
    return holder;
  }

  private static ObjectNode shared() {
    try (InputStream in = OpenApi.class.getResourceAsStream("openapi.json")) {
      return (ObjectNode) new ObjectMapper().readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
