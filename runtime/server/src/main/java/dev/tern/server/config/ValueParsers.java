package dev.tern.server.config;

import dev.tern.core.port.Address;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of single values. Each throws {@link IllegalArgumentException} with what it expected. */
public final class ValueParsers {
  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";
  private static final Pattern ADDRESS =
      Pattern.compile("(?:(" + NAME + ")/)?(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)]):(\\d{1,5})");

  private ValueParsers() {}

  /** Reads {@code host:port}, which is in {@code ownRegion}, or {@code region/host:port}. */
  public static Address address(Object value, String ownRegion) {
    Matcher parts = ADDRESS.matcher(String.valueOf(value));
    int port = parts.matches() ? Integer.parseInt(parts.group(4)) : 0;
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException(
          "expected an address such as \"10.0.0.1:7100\" or \"virginia/10.0.0.1:7100\"");
    }
    String region = parts.group(1) == null ? ownRegion : parts.group(1);
    return new Address(region, parts.group(2) == null ? parts.group(3) : parts.group(2), port, 0);
  }

  static Address addressIn(String region, Object value) {
    Address address = address(value, region);
    if (!address.region().equals(region)) {
      throw new IllegalArgumentException("expected only nodes of this node's region, " + region);
    }
    return address;
  }

  static String text(Object value) {
    if (value instanceof String text && !text.isBlank()) {
      return text;
    }
    throw new IllegalArgumentException("expected some text in quotes");
  }

  static String name(Object value) {
    if (value instanceof String text && text.matches(NAME)) {
      return text;
    }
    throw new IllegalArgumentException(
        "expected a name in quotes, of up to 63 letters, digits, dots, dashes and underscores");
  }

  static <E extends Enum<E>> E choice(Object value, E[] constants) {
    List<String> names =
        Arrays.stream(constants).map(each -> each.name().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains(String.valueOf(value))) {
      throw new IllegalArgumentException("expected one of " + String.join(", ", names));
    }
    return constants[names.indexOf(String.valueOf(value))];
  }
}
