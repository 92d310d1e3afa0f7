package dev.tern.api;

import java.util.Map;
import java.util.TreeSet;

/**
 * A game's own settings, from the table {@code [app]} of its node's configuration. It is a service,
 * and the public constructor of another service may take it.
 *
 * <p>An update must give the same on every node, so use in one only what all nodes agree on.
 */
public final class Settings {
  public static final Settings NONE = of(Map.of());

  private final Map<String, ?> values;

  private Settings(Map<String, ?> values) {
    this.values = values;
  }

  /** By dotted name, without {@code app.} */
  public static Settings of(Map<String, ?> values) {
    return new Settings(Map.copyOf(values));
  }

  public boolean has(String name) {
    return values.containsKey(name);
  }

  /** Each of these throws {@link IllegalArgumentException} if the setting is missing or unfit. */
  public String text(String name) {
    if (!has(name)) {
      throw new IllegalArgumentException("the setting app." + name + " is missing; add it");
    }
    return String.valueOf(values.get(name));
  }

  public long number(String name) {
    try {
      return Long.parseLong(text(name));
    } catch (NumberFormatException _) {
      throw new IllegalArgumentException("the setting app." + name + " must be a whole number");
    }
  }

  public boolean flag(String name) {
    return switch (text(name)) {
      case "true" -> true;
      case "false" -> false;
      default ->
          throw new IllegalArgumentException("the setting app." + name + " must be true or false");
    };
  }

  /** Only the names, since a value may be a secret. */
  @Override
  public String toString() {
    return "Settings" + new TreeSet<>(values.keySet());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Settings it && values.equals(it.values);
  }

  @Override
  public int hashCode() {
    return values.hashCode();
  }
}
