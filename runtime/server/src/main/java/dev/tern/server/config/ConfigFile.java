package dev.tern.server.config;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's configuration as a TOML file. Relative paths in it start at the file's folder. */
public final class ConfigFile {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{env:(\\w+)}");

  private ConfigFile() {}

  /** Reads and checks a file, or throws {@link BadConfig}. */
  public static NodeConfig read(Path file) {
    return read(file, System.getenv());
  }

  /** The same. In a string, {@code ${env:NAME}} stands for one of these variables. */
  public static NodeConfig read(Path file, Map<String, String> environment) {
    String text = textOf(file);
    try {
      Map<?, ?> written = new TomlMapper().readValue(text, Map.class);
      Map<?, ?> settings = (Map<?, ?>) expanded(written, environment);
      return NodeConfig.of(settings, folderOf(file));
    } catch (JsonProcessingException e) {
      int number = e.getLocation() instanceof JsonLocation at ? at.getLineNr() : 0;
      String line = number < 1 ? "" : ", line " + number;
      String hint = number < 1 ? "" : oddCharacterIn(text, number);
      throw new BadConfig(file + line + ": this is not TOML: " + e.getOriginalMessage() + hint, e);
    } catch (BadConfig e) {
      throw new BadConfig(file + ": " + e.getMessage(), e);
    }
  }

  private static String textOf(Path file) {
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new BadConfig(file + " is not in UTF-8; save it as that", e);
    } catch (IOException e) {
      throw new BadConfig("cannot read " + file + " (" + e + "); check the path", e);
    }
  }

  /** Names what an editor may not show, such as a byte-order mark or a pasted no-break space. */
  private static String oddCharacterIn(String text, int lineNumber) {
    return text.lines()
        .skip(lineNumber - 1L)
        .limit(1)
        .flatMapToInt(String::codePoints)
        .filter(it -> it > 127)
        .mapToObj(
            it ->
                "; the line has U+%04X (%s)"
                    .formatted(it, it == 0xFEFF ? "a byte-order mark" : Character.getName(it)))
        .findFirst()
        .orElse("");
  }

  /**
   * Checks settings as {@link NodeConfig#of} does, and only then writes them.
   *
   * @param settings by dotted key: strings, numbers, booleans, lists, and maps within lists
   */
  public static NodeConfig write(Path file, Map<String, ?> settings) throws IOException {
    NodeConfig config = NodeConfig.of(settings, folderOf(file));
    Map<String, StringBuilder> tables = new TreeMap<>();
    settings.forEach(
        (key, value) -> {
          int dot = key.indexOf('.');
          String heading = dot < 0 ? "" : "\n[" + key.substring(0, dot) + "]\n";
          tables
              .computeIfAbsent(heading, _ -> new StringBuilder(heading))
              .append(key.substring(dot + 1))
              .append(" = ")
              .append(toml(value))
              .append('\n');
        });
    Files.writeString(file, String.join("", tables.values()));
    return config;
  }

  private static Object expanded(Object value, Map<String, String> environment) {
    return switch (value) {
      case String text ->
          VARIABLE
              .matcher(text)
              .replaceAll(it -> Matcher.quoteReplacement(variable(it.group(1), environment)));
      case List<?> items -> items.stream().map(it -> expanded(it, environment)).toList();
      case Map<?, ?> fields -> {
        Map<Object, Object> all = new LinkedHashMap<>();
        fields.forEach((name, it) -> all.put(name, expanded(it, environment)));
        yield all;
      }
      default -> value;
    };
  }

  private static String variable(String name, Map<String, String> environment) {
    if (environment.get(name) instanceof String value) {
      return value;
    }
    throw new BadConfig("the environment has no variable " + name + "; set it");
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }

  static String toml(Object value) {
    return switch (value) {
      case Number _, Boolean _ -> value.toString();
      case List<?> items -> items.stream().map(ConfigFile::toml).collect(joining(", ", "[", "]"));
      case Map<?, ?> fields ->
          fields.entrySet().stream()
              .map(field -> field.getKey() + " = " + toml(field.getValue()))
              .sorted()
              .collect(joining(", ", "{ ", " }"));
      default ->
          '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value.toString())) + '"';
    };
  }
}
