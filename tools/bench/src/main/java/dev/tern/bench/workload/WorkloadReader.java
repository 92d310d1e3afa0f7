package dev.tern.bench.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads workload files. Every field must be there, and no other. */
public final class WorkloadReader {
  private static final TomlMapper STRICT =
      TomlMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private WorkloadReader() {}

  /** Throws {@link BadWorkload} if the file cannot be read or run. */
  public static Workload read(Path file) {
    try {
      return parse(Files.readString(file));
    } catch (IOException e) {
      throw new BadWorkload(
          "cannot read "
              + file
              + " ("
              + e
              + "); name a workload file, such as workloads/players.toml");
    } catch (BadWorkload e) {
      throw new BadWorkload(file + ": " + e.getMessage());
    }
  }

  public static Workload parse(String toml) {
    Workload workload;
    try {
      ObjectNode tables = (ObjectNode) STRICT.readTree(toml);
      tables.putIfAbsent("sockets", tables.nullNode());
      if (tables.get("sockets") instanceof ObjectNode sockets) {
        sockets.putIfAbsent("room_size", sockets.numberNode(0));
      }
      workload = STRICT.treeToValue(tables, Workload.class);
    } catch (JsonMappingException e) {
      throw new BadWorkload(path(e) + ": " + explain(e));
    } catch (JsonProcessingException e) {
      throw new BadWorkload("this is not TOML: " + e.getMessage());
    }
    new Validation(workload).run();
    return workload;
  }

  private static String explain(JsonMappingException e) {
    return switch (e) {
      case UnrecognizedPropertyException it ->
          "unknown field; remove it, or use one of " + it.getKnownPropertyIds();
      case InvalidTypeIdException _ ->
          "a fault's type must be one of " + Arrays.toString(Fault.Type.values());
      case ValueInstantiationException it when it.getCause() != null ->
          String.valueOf(it.getCause().getMessage());
      default ->
          e.getOriginalMessage().startsWith("Missing creator property")
              ? "missing; every field must be given (see tools/bench/README.md)"
              : e.getOriginalMessage();
    };
  }

  private static String path(JsonMappingException e) {
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference step : e.getPath()) {
      if (step.getFieldName() == null) {
        path.append('[').append(step.getIndex()).append(']');
      } else {
        path.append(path.isEmpty() ? "" : ".").append(step.getFieldName());
      }
    }
    return path.toString();
  }
}
