package dev.tern.core;

import dev.tern.api.spi.ActorType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The actor types that a node hosts. */
public final class Catalog {
  private final Int2ObjectOpenHashMap<ActorType<?>> byId = new Int2ObjectOpenHashMap<>();
  private final Map<String, ActorType<?>> byName = new TreeMap<>();

  public Catalog(Iterable<? extends ActorType<?>> types) {
    for (ActorType<?> type : types) {
      ActorType<?> clash = byId.put(type.id(), type);
      if (clash != null) {
        throw new IllegalArgumentException(
            "actor types " + clash.name() + " and " + type.name() + " share an id; rename one");
      }
      byName.put(type.name(), type);
    }
  }

  public @Nullable ActorType<?> type(int id) {
    return byId.get(id);
  }

  public @Nullable ActorType<?> type(String name) {
    return byName.get(name);
  }

  public Collection<ActorType<?>> types() {
    return Collections.unmodifiableCollection(byName.values());
  }
}
