package dev.tern.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.AddedValues;
import dev.tern.api.spi.codec.KnownValues;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.data.ActorRow;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes stored actors as JSON Lines: a key, a version and a state in each. Safe on any thread. */
public final class StateJson {
  /** {@link ToJson} bounds the depth of objects, as the codecs do. */
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .rootValueSeparator("")
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .build())
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  private static final ObjectMapper READER = new ObjectMapper(JSON.copy());

  private final ActorType<?> type;
  private final @Nullable AddedValues added;
  private final boolean states;
  private final Schema latest;

  /** Whether a later build may have been recorded since. */
  private final boolean isLive;

  private List<StateFilter> filters = List.of();

  /** The shape of that schema's states, once one has needed it. */
  private volatile Shape.@Nullable Struct later;

  /** Without {@code states}, a line has only the key and the version. */
  public StateJson(ActorType<?> type, SchemaHistory deployed, boolean states) {
    this(type, deployed, states, true);
  }

  private StateJson(ActorType<?> type, SchemaHistory deployed, boolean states, boolean isLive) {
    this.type = type;
    this.latest = deployed.latest();
    this.isLive = isLive;
    this.added = deployed.addedFields().valuesFor(type);
    this.states = states;
  }

  /** Throws {@link IllegalArgumentException} if the type would lose what the backup holds. */
  public static StateJson ofBackup(
      ActorType<?> type, Schema build, SchemaHistory recorded, boolean states) {
    return new StateJson(type, states ? recorded.readBy(type, build) : recorded, states, false);
  }

  /** Leaves out the states that fail a condition. Call it before anything is written. */
  public StateJson where(List<StateFilter> conditions) {
    filters = List.copyOf(conditions);
    return this;
  }

  /**
   * An actor that this build cannot read has an {@code error} in place of its state.
   *
   * @throws Refused if one was saved by a later build, and this node cannot show it
   * @throws Invalid if a condition makes no sense
   */
  public byte[] lines(List<ActorRow> rows) {
    if (filters.isEmpty()) {
      return allLines(rows);
    }
    Output kept = new Output();
    rows.stream().map(it -> allLines(List.of(it))).filter(this::isWanted).forEach(kept::writeRaw);
    return kept.toBytes();
  }

  private boolean isWanted(byte[] line) {
    try {
      JsonNode state = READER.readTree(line).get("state");
      List<Shape.Struct> shapes =
          isLive ? List.of(laterShape(), type.state()) : List.of(type.state(), laterShape());
      return state == null || filters.stream().allMatch(it -> it.isMetBy(state, shapes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private byte[] allLines(List<ActorRow> rows) {
    try {
      return write(rows, null);
    } catch (Refused e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      if (rows.size() == 1) {
        return write(rows, "this build cannot read the state: " + e);
      }
      Output each = new Output();
      rows.forEach(it -> each.writeRaw(allLines(List.of(it))));
      return each.toBytes();
    }
  }

  /** As {@link #lines}, but gives up if rows are left once it has written {@code mostBytes}. */
  public Optional<byte[]> linesWithin(List<ActorRow> rows, int mostBytes) {
    Output all = new Output();
    for (ActorRow row : rows) {
      if (all.size() > mostBytes) {
        return Optional.empty();
      }
      all.writeRaw(lines(List.of(row)));
    }
    return Optional.of(all.toBytes());
  }

  private byte[] write(List<ActorRow> rows, @Nullable String error) {
    ByteArrayBuilder out = new ByteArrayBuilder();
    try (JsonGenerator json = JSON.createGenerator(out)) {
      for (ActorRow row : rows) {
        json.writeStartObject();
        json.writeStringField("key", row.actor().key());
        json.writeNumberField("version", row.version());
        if (error != null) {
          json.writeStringField("error", error);
        } else if (row.presence() == ActorRow.Presence.DELETED) {
          json.writeBooleanField("deleted", true);
        } else if (states) {
          json.writeFieldName("state");
          writeState(row, json);
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }

  /** What a later build has saved is shown by the cluster's record of it, and is not loaded. */
  private void writeState(ActorRow row, JsonGenerator json) throws IOException {
    boolean isKnown = KnownValues.cover(type.state(), row.state());
    if (!isKnown && KnownValues.cover(laterShape(), row.state())) {
      try {
        new ToJson(new Input(row.state()), json).copy(laterShape(), 0);
      } catch (Malformed e) {
        // The record does not say that a new map's keys may be null.
        throw isLive ? refusalOf(row) : e;
      }
    } else if (isKnown || !isLive) {
      new ToJson(asLoaded(row.state()), json).copy(type.state(), 0);
    } else {
      throw refusalOf(row);
    }
  }

  private Refused refusalOf(ActorRow row) {
    return new Refused(
        Answer.Cause.STORE_UNAVAILABLE,
        "%s '%s' holds a value of a later build that this node cannot show; try again, or deploy that build"
            .formatted(type.name(), row.actor().key()));
  }

  private Shape.Struct laterShape() {
    Shape.Struct shape = later;
    if (shape == null) {
      shape = LaterShapes.of(latest.stateOf(type.storedName()).orElse(type.state()), type.state());
      later = shape;
    }
    return shape;
  }

  /** A state that an older build saved lacks the fields that have been added since. */
  private Input asLoaded(byte[] state) {
    Input stored = new Input(state);
    if (added == null) {
      return stored;
    }
    stored.setAddedValues(added);
    Output whole = new Output(state.length + 64);
    type.rewrite(type.state(), stored, whole);
    return new Input(whole.array(), 0, whole.size());
  }
}
