package dev.tern.api.spi.codec;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One writing of an actor's state, which must come back just as it is. */
public final class StateWriting {
  private record Found(Upkeep upkeep, Shape declared) {}

  private final boolean byAccessors;

  /** The sets and maps that do more than their types say, by their places in the bytes' order. */
  private final Map<Integer, Found> found = new LinkedHashMap<>();

  private int places;

  private StateWriting(boolean byAccessors) {
    this.byAccessors = byAccessors;
  }

  public static StateWriting byFields() {
    return new StateWriting(false);
  }

  /** For records whose accessors give what their constructors take. */
  public static StateWriting byAccessors() {
    return new StateWriting(true);
  }

  public boolean takesFields() {
    return !byAccessors;
  }

  /** Notes a set or map that is about to be written. */
  void note(@Nullable Object value, Shape declared) {
    if (value != null && !declared.isRestricted() && Upkeep.of(value) instanceof Upkeep upkeep) {
      found.put(places, new Found(upkeep, declared));
    }
    places++;
  }

  /** For a value whose place is not known yet. It is {@linkplain #append appended} once it is. */
  StateWriting part() {
    return new StateWriting(byAccessors);
  }

  void append(StateWriting part) {
    part.found.forEach((place, it) -> found.put(places + place, it));
    places += part.places;
  }

  void requireNoUpkeep() {
    if (!found.isEmpty()) {
      requireUpkeepIn(part());
    }
  }

  /** Throws unless each set and map does the same in the state that was loaded from this one. */
  public void requireUpkeepIn(StateWriting loaded) {
    found.forEach(
        (place, it) -> {
          if (!(loaded.found.get(place) instanceof Found again && again.upkeep == it.upkeep)) {
            throw it.upkeep.lostAs(it.declared);
          }
        });
  }
}
