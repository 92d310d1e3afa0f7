package dev.tern.cli;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.local.LocalClusterException;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** One condition of {@code tern export --where}, such as {@code items.OIL>=2}. */
record StateFilter(List<String> path, String comparison, String value) {
  private static final Pattern FORM = Pattern.compile("(?s)([^!<>=]+)(!=|<=|>=|[<>=])([^=].*|)");

  static StateFilter parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException(
          "give a field, one of = != < <= > >=, and a value, as in 'gold>1000'");
    }
    return new StateFilter(
        List.of(parts.group(1).strip().split("\\.", -1)), parts.group(2), parts.group(3).strip());
  }

  /** The lines that meet all conditions, and those of actors that could not be read. */
  static byte[] keep(List<StateFilter> filters, byte[] lines) {
    if (filters.isEmpty()) {
      return lines;
    }
    ByteArrayOutputStream kept = new ByteArrayOutputStream();
    for (int start = 0, end = 0; end < lines.length; end++) {
      if (lines[end] == '\n') {
        byte[] line = Arrays.copyOfRange(lines, start, end + 1);
        JsonNode state = StateRequests.json(line).get("state");
        if (state == null || filters.stream().allMatch(it -> it.isMetBy(state))) {
          kept.writeBytes(line);
        }
        start = end + 1;
      }
    }
    return kept.toByteArray();
  }

  /** What is absent equals only {@code null}, and is neither less nor more than anything. */
  private boolean isMetBy(JsonNode state) {
    if (!state.has(path.getFirst())) {
      throw new LocalClusterException(
          "The state has no field \"%s\". It has %s."
              .formatted(path.getFirst(), state.propertyStream().map(Map.Entry::getKey).toList()));
    }
    JsonNode found =
        state.at(
            path.stream()
                .reduce(JsonPointer.empty(), JsonPointer::appendProperty, JsonPointer::append));
    if (found.isMissingNode() || found.isNull()) {
      return comparison.equals(value.equals("null") ? "=" : "!=");
    }
    if (value.equals("null")) {
      return comparison.equals("!=");
    }
    int order = orderOf(found);
    return switch (comparison) {
      case "!=" -> order != 0;
      default -> comparison.contains(order == 0 ? "=" : order < 0 ? "<" : ">");
    };
  }

  private int orderOf(JsonNode found) {
    String field = String.join(".", path);
    if (found.isContainerNode()) {
      throw new LocalClusterException(field + " holds several values. Name one, after a dot.");
    }
    try {
      return found.isNumber()
          ? found.decimalValue().compareTo(new BigDecimal(value))
          : found.asText().compareTo(value);
    } catch (NumberFormatException e) {
      throw new LocalClusterException(field + " is a number, and \"" + value + "\" is not.", e);
    }
  }
}
