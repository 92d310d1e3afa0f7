package dev.tern.server.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Values by dotted key, read by type. A parser rejects a value by throwing {@link
 * IllegalArgumentException} with what it expected, and the key is added here.
 */
final class SettingsReader {
  private final Map<String, Object> values = new TreeMap<>();
  private final Set<String> known = new TreeSet<>();

  SettingsReader(Map<?, ?> table) {
    flatten("", table);
  }

  private void flatten(String prefix, Map<?, ?> table) {
    table.forEach(
        (key, value) -> {
          if (value instanceof Map<?, ?> inner) {
            flatten(prefix + key + ".", inner);
          } else {
            values.put(prefix + key, value);
          }
        });
  }

  <T> T required(String key, Function<Object, T> parser) {
    T value = optional(key, parser);
    if (value == null) {
      throw new BadConfig(key + " is missing; add it");
    }
    return value;
  }

  <T> T get(String key, T fallback, Function<Object, T> parser) {
    T value = optional(key, parser);
    return value == null ? fallback : value;
  }

  <T> @Nullable T optional(String key, Function<Object, T> parser) {
    known.add(key);
    Object value = values.get(key);
    try {
      return value == null ? null : parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new BadConfig(key + " = " + ConfigFile.toml(value) + ": " + e.getMessage(), e);
    }
  }

  int number(String key, int fallback, int least, int most) {
    return get(
        key,
        fallback,
        value -> {
          if ((value instanceof Integer || value instanceof Long)
              && ((Number) value).longValue() >= least
              && ((Number) value).longValue() <= most) {
            return ((Number) value).intValue();
          }
          throw new IllegalArgumentException(
              "expected a whole number from " + least + " to " + most);
        });
  }

  boolean flag(String key) {
    return flag(key, false);
  }

  boolean flag(String key, boolean fallback) {
    return get(
        key,
        fallback,
        value -> {
          if (value instanceof Boolean flag) {
            return flag;
          }
          throw new IllegalArgumentException("expected true or false");
        });
  }

  <T> List<T> list(String key, List<T> fallback, Function<Object, T> parser) {
    return get(
        key,
        fallback,
        value -> {
          if (!(value instanceof List<?> items)) {
            throw new IllegalArgumentException("expected a list in [brackets]");
          }
          List<T> parsed = new ArrayList<>();
          items.forEach(item -> parsed.add(parser.apply(item)));
          if (Set.copyOf(parsed).size() < parsed.size()) {
            throw new IllegalArgumentException("an entry is repeated");
          }
          return List.copyOf(parsed);
        });
  }

  boolean has(String key) {
    return values.containsKey(key);
  }

  /** All that a table holds, by the rest of each key. */
  Map<String, Object> table(String name) {
    Map<String, Object> table = new TreeMap<>();
    values.forEach(
        (key, value) -> {
          if (key.startsWith(name + ".")) {
            known.add(key);
            table.put(key.substring(name.length() + 1), value);
          }
        });
    return table;
  }

  boolean hasTable(String name) {
    return values.keySet().stream().anyMatch(key -> key.startsWith(name + "."));
  }

  /** A path, whose error does not show the value, in case the secret itself was pasted there. */
  Path secretPath(String key, Path base, @Nullable Path fallback) {
    Object value =
        fallback == null ? required(key, it -> it) : get(key, fallback.toString(), it -> it);
    if (value instanceof String path
        && path.length() < 1000
        && path.matches("[^{\\n\\x00]+")
        && !path.contains("-----")) {
      return base.resolve(path);
    }
    throw new BadConfig(key + " must be the path of a file, and not what the file holds");
  }

  /** Fails on any key that nothing has asked for. */
  void rejectUnknown() {
    for (String key : values.keySet()) {
      if (!known.contains(key)) {
        throw new BadConfig(
            key + " is not a setting; the settings are " + String.join(", ", known));
      }
    }
  }
}
