package dev.tern.server.json;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.AddedArguments;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Utf8;
import dev.tern.api.spi.codec.Codec;
import dev.tern.core.Limits;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns a JSON array into a method's arguments, and its result into JSON. Safe on any thread. */
public final class JsonCalls {
  /** Why a result has no JSON form at any node, whichever build that runs. */
  public static final String NULL_KEY = "a map has null for a key; declare its keys @Nullable";

  private static final ObjectMapper JSON =
      new ObjectMapper(
              JsonFactory.builder()
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  // Keys of maps are the caller's data, and must not fill a table that outlives the
                  // call.
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNestingDepth(Codec.MAX_DEPTH).build())
                  .build())
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  private JsonCalls() {}

  /**
   * Encodes the arguments in a request's body. An empty body means no arguments.
   *
   * @throws Malformed saying which argument is wrong, and what it should be
   * @throws Invalid if they are too large
   */
  public static byte[] arguments(ActorMethod method, byte[] json) {
    return arguments(method, parse(json));
  }

  /** The same, for JSON that has been parsed. A missing node means no arguments. */
  public static byte[] arguments(ActorMethod method, JsonNode json) {
    JsonNode given = json.isMissingNode() ? JSON.createArrayNode() : json;
    List<ActorMethod.Parameter> parameters = method.parameters();
    if (!given.isArray()
        || given.size() > parameters.size()
        || !parameters.stream().skip(given.size()).allMatch(ActorMethod.Parameter::added)) {
      String expected =
          parameters.stream()
              .map(each -> each.shape().describe() + " " + each.name())
              .collect(joining(", ", "[", "]"));
      throw new Malformed(
          "%s takes the JSON array %s, but got %s"
              .formatted(method.name(), expected, FromJson.describe(given)));
    }
    Output out = new Output();
    EncodingLimit limit = new EncodingLimit(Limits.ARGUMENT_BYTES);
    int count = given.size();
    while (count > 0 && parameters.get(count - 1).added() && given.get(count - 1).isNull()) {
      count--;
    }
    for (int i = 0; i < count; i++) {
      ActorMethod.Parameter parameter = parameters.get(i);
      if (parameter.added()) {
        AddedArguments.begin(out);
      }
      new FromJson(parameter.name(), out, limit).write(parameter.shape(), given.get(i));
    }
    return out.toBytes();
  }

  /**
   * Writes a result as one JSON value, which for a void method is null.
   *
   * @throws Malformed if the bytes are not a result of this method
   */
  public static void writeResult(ActorMethod method, byte[] result, JsonGenerator json)
      throws IOException {
    Input in = new Input(result);
    new ToJson(in, json).copy(method.result(), 0);
    in.expectEnd();
  }

  /** Encodes a result again, as a client got it from {@link #writeResult}. */
  public static byte[] result(ActorMethod method, JsonNode json) {
    Output out = new Output();
    new FromJson("the result", out, new EncodingLimit(Limits.MESSAGE_BYTES))
        .write(method.result(), json);
    return out.toBytes();
  }

  /** Encoded arguments as a JSON array, or null if they do not fit the method. */
  public static @Nullable String argumentsAsJson(ActorMethod method, byte[] arguments) {
    StringWriter text = new StringWriter();
    Input in = new Input(arguments);
    try (JsonGenerator json = JSON.createGenerator(text)) {
      json.writeStartArray();
      for (ActorMethod.Parameter parameter : method.parameters()) {
        if (parameter.isNextIn(in)) {
          new ToJson(in, json).copy(parameter.shape(), 0);
        }
      }
      json.writeEndArray();
    } catch (IOException | Malformed e) {
      return null;
    }
    return text.toString();
  }

  /**
   * Reads one JSON value, strictly.
   *
   * @throws Malformed if the bytes are anything else
   */
  public static JsonNode parse(byte[] json) {
    return parse(json, Long.MAX_VALUE);
  }

  /**
   * The same, for so many names, values and brackets at most.
   *
   * @throws Invalid if there are more
   */
  public static JsonNode parse(byte[] json, long mostTokens) {
    String text = Utf8.decode(json, 0, json.length);
    if (text == null) {
      throw new Malformed("the body is not UTF-8; encode it so, or escape all but ASCII");
    }
    return parse(text, mostTokens);
  }

  /** The same, for text that has been decoded. */
  public static JsonNode parse(String text) {
    return parse(text, Long.MAX_VALUE);
  }

  private static JsonNode parse(String text, long mostTokens) {
    boolean hasByteOrderMark = text.startsWith("\uFEFF");
    String bare = hasByteOrderMark ? text.substring(1) : text;
    try (JsonParser parser = new ExactNumbers(JSON.createParser(bare))) {
      if (bare.length() > mostTokens) {
        requireFewTokens(bare, mostTokens);
      }
      JsonNode value = JSON.readTree(parser);
      if (parser.nextToken() != null) {
        throw new Malformed("the body goes on after its JSON array; send the array alone");
      }
      return value == null ? JSON.createArrayNode() : value;
    } catch (IOException | NumberFormatException e) {
      String problem =
          e instanceof JacksonException bad ? bad.getOriginalMessage() : e.getMessage();
      throw new Malformed("the body is not valid JSON: " + problem);
    }
  }

  private static void requireFewTokens(String text, long most) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      for (long count = 1; parser.nextToken() != null; count++) {
        if (count > most) {
          throw new Invalid(
              Answer.Flaw.TOO_LARGE,
              "the body has over %d names, values and brackets, which is all that this node's heap allows; split the call"
                  .formatted(most));
        }
      }
    }
  }

  /** Keeps every digit of a fraction. Only a double can be a negative zero. */
  private static final class ExactNumbers extends JsonParserDelegate {
    ExactNumbers(JsonParser parser) {
      super(parser);
    }

    @Override
    public NumberTypeFP getNumberTypeFP() throws IOException {
      boolean isNegativeZero =
          getTextCharacters()[getTextOffset()] == '-' && new BigDecimal(getText()).signum() == 0;
      return isNegativeZero ? NumberTypeFP.DOUBLE64 : NumberTypeFP.BIG_DECIMAL;
    }
  }
}
