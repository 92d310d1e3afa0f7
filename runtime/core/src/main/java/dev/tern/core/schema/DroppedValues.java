package dev.tern.core.schema;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.codec.Shape;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds what the stored states of one type still hold of the fields, constants and variants that a
 * build drops. Zero, false, null and what is empty count as no value. It runs no actor's code.
 */
public final class DroppedValues {
  private final Shape.Struct recorded;
  private final Shape.Struct build;
  private final Set<String> sought;
  private final DropReader reader;

  /** The type is given by its stored name, and both schemas must have it. */
  public DroppedValues(String type, Schema recorded, AddedFields added, Schema build) {
    this.recorded = recorded.stateOf(type).orElseThrow();
    this.build = build.stateOf(type).orElseThrow();
    this.sought = SchemaComparison.ofStates(type, recorded, build).dropsToCount();
    this.reader = new DropReader(added.valuesIn(type, this.recorded));
  }

  public boolean seeksAny() {
    return !sought.isEmpty();
  }

  /** Their names, as in {@code Player.gold}. */
  public Set<String> heldIn(byte[] state) {
    Set<String> held = new TreeSet<>();
    if (state.length > 0) {
      reader.read(recorded, build, new Input(state), 0, held);
    }
    held.retainAll(sought);
    return held;
  }
}
