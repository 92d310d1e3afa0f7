package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

@Actor(Instances.SINGLE)
public class Backpack {
  public sealed interface Item {}

  public record Weapon(String name, BigDecimal price) implements Item {}

  public record Potion(int heals, LocalDate spoils) implements Item {}

  public enum Slot {
    HAND,
    BELT
  }

  private final Map<Slot, Item> worn = new EnumMap<>(Slot.class);

  @Update
  public void equip(Item item) {
    switch (item) {
      case Weapon _ -> worn.put(Slot.HAND, item);
      case Potion _ -> worn.put(Slot.BELT, item);
    }
  }

  @Query
  public Optional<Item> in(Slot slot) {
    return Optional.ofNullable(worn.get(slot));
  }
}
