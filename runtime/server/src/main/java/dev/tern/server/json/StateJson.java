package dev.tern.server.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.AddedValues;
import dev.tern.core.data.ActorRow;
import dev.tern.core.schema.SchemaHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes stored actors as JSON Lines: a key, a version and a state in each. Safe on any thread. */
public final class StateJson {
  /** {@link ToJson} bounds the depth of objects, as the codecs do. */
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .rootValueSeparator("")
          .streamWriteConstraints(
              StreamWriteConstraints.builder().maxNestingDepth(Integer.MAX_VALUE).build())
          .build();

  private final ActorType<?> type;
  private final @Nullable AddedValues added;
  private final boolean states;

  /** Without {@code states}, a line has only the key and the version. */
  public StateJson(ActorType<?> type, SchemaHistory deployed, boolean states) {
    this.type = type;
    this.added = deployed.addedFields().valuesFor(type);
    this.states = states;
  }

  /** An actor that this build cannot read has an {@code error} in place of its state. */
  public byte[] lines(List<ActorRow> rows) {
    try {
      return write(rows, null);
    } catch (RuntimeException | StackOverflowError e) {
      if (rows.size() == 1) {
        return write(rows, "this build cannot read the state: " + e);
      }
      Output each = new Output();
      rows.forEach(it -> each.writeRaw(lines(List.of(it))));
      return each.toBytes();
    }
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
          new ToJson(asLoaded(row.state()), json).copy(type.state(), 0);
        }
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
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
