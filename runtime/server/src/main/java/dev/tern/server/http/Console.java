package dev.tern.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The console's files. Its policy lets a browser load nothing, and run nothing, but these. */
final class Console {
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; frame-ancestors 'none'",
          "X-Frame-Options", "DENY",
          "X-Content-Type-Options", "nosniff");

  private static final Map<String, Response> FILES = new HashMap<>();

  static {
    FILES.put("/", load("index.html", "text/html"));
    FILES.put("/console/style.css", load("style.css", "text/css"));
    for (String script :
        List.of("main", "dom", "map", "charts", "nodes", "state", "actors", "keys")) {
      FILES.put("/console/" + script + ".js", load(script + ".js", "text/javascript"));
    }
  }

  private Console() {}

  static @Nullable Response file(String path) {
    return FILES.get(path);
  }

  private static Response load(String name, String type) {
    try (InputStream file = Console.class.getResourceAsStream("console/" + name)) {
      return new Response(200, type + "; charset=utf-8", file.readAllBytes(), HEADERS);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
