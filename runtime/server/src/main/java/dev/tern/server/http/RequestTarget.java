package dev.tern.server.http;

import dev.tern.api.spi.Utf8;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A request's path and parameters, decoded strictly: a lenient decoder would let two different keys
 * name the same actor.
 */
record RequestTarget(List<String> path, Map<String, String> parameters) {
  private static final Pattern ABSOLUTE = Pattern.compile("(?is)https?://([^/?]+)(/.*)");

  /** Turns a target in absolute form into a path and a Host, as RFC 9112 asks in section 3.2.2. */
  static void dropAuthority(HttpRequest request) {
    if (!request.uri().startsWith("/")) {
      Matcher parts = ABSOLUTE.matcher(request.uri());
      if (parts.matches()) {
        request.setUri(parts.group(2)).headers().set(HttpHeaderNames.HOST, parts.group(1));
      }
    }
  }

  static RequestTarget parse(String uri) {
    if (!uri.startsWith("/")) {
      throw BadRequest.malformed("the path must start with /");
    }
    int question = uri.indexOf('?');
    List<String> path = new ArrayList<>();
    for (String segment : uri.substring(1, question < 0 ? uri.length() : question).split("/", -1)) {
      path.add(decode(segment));
    }
    Map<String, String> parameters = new HashMap<>();
    if (question >= 0 && question + 1 < uri.length()) {
      for (String pair : uri.substring(question + 1).split("&", -1)) {
        String[] parts = pair.split("=", 2);
        String name = decode(parts[0]);
        if (parameters.put(name, parts.length == 2 ? decode(parts[1]) : "") != null) {
          throw BadRequest.malformed("the parameter \"" + name + "\" is repeated; give it once");
        }
      }
    }
    return new RequestTarget(path, parameters);
  }

  /** The path, in which only a slash that separates segments is written as one. */
  String pathText() {
    return path.stream()
        .map(it -> it.replace("/", "%2F"))
        .collect(Collectors.joining("/", "/", ""));
  }

  /** Whether the path is {@code /v1/resource} and then exactly {@code more} segments. */
  boolean isUnder(String resource, int more) {
    return path.size() == 2 + more && path.get(0).equals("v1") && path.get(1).equals(resource);
  }

  /**
   * An actor's key: the segment at this index, or else the parameter {@code key}. Browsers take the
   * keys "." and ".." out of a path.
   */
  @Nullable String keyAt(int index) {
    return index < path.size() ? path.get(index) : parameters.get("key");
  }

  void allowOnly(List<String> names) {
    for (String name : parameters.keySet()) {
      if (!names.contains(name)) {
        String instead =
            names.isEmpty() ? "this path takes none" : "use " + String.join(", ", names);
        throw BadRequest.malformed("there is no parameter \"" + name + "\"; " + instead);
      }
    }
  }

  /** The value of a parameter, which must be among the choices. The first is the default. */
  String choice(String name, List<String> choices) {
    String value = parameters.getOrDefault(name, choices.getFirst());
    if (!choices.contains(value)) {
      throw BadRequest.malformed(
          name + " cannot be \"" + value + "\"; use one of " + String.join(", ", choices));
    }
    return value;
  }

  /** Each char of {@code raw} is one byte of the request line. */
  private static String decode(String raw) {
    ByteBuffer bytes = ByteBuffer.allocate(raw.length());
    int at = 0;
    while (at < raw.length()) {
      if (raw.charAt(at) != '%') {
        bytes.put((byte) raw.charAt(at));
        at += 1;
      } else if (at + 2 < raw.length()
          && HexFormat.isHexDigit(raw.charAt(at + 1))
          && HexFormat.isHexDigit(raw.charAt(at + 2))) {
        bytes.put((byte) HexFormat.fromHexDigits(raw, at + 1, at + 3));
        at += 3;
      } else {
        throw BadRequest.malformed("a % needs two hex digits after it; write % itself as %25");
      }
    }
    if (Utf8.decode(bytes.array(), 0, bytes.position()) instanceof String text) {
      return text;
    }
    throw BadRequest.malformed("the path is not UTF-8; percent-encode its UTF-8 bytes");
  }
}
