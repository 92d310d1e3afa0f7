package dev.tern.core.access;

import dev.tern.api.Identity;
import java.util.List;

/**
 * The keys that a {@link AccessRule} covers: text, in which {@code {name}} stands for a claim of
 * the caller's token, and a last {@code *} for anything. A claim's value is never read as a
 * pattern.
 *
 * @param parts text and the names of claims, by turns
 */
public record KeyPattern(List<String> parts, boolean openEnded) {
  /** Throws {@link IllegalArgumentException} with what it expected. */
  public static KeyPattern parse(String pattern) {
    if (!pattern.matches("([^{}*]|\\{[^{}*]+})*\\*?")) {
      throw new IllegalArgumentException(
          "expected a key such as \"{sub}\", \"team-{team}\" or \"public-*\"");
    }
    return new KeyPattern(List.of(pattern.replace("*", "").split("[{}]")), pattern.endsWith("*"));
  }

  boolean matches(String key, Identity caller) {
    int at = 0;
    for (int i = 0; i < parts.size(); i++) {
      String expected = i % 2 == 0 ? parts.get(i) : claim(parts.get(i), caller);
      boolean claimMissing = i % 2 == 1 && expected.isEmpty();
      if (claimMissing || !key.startsWith(expected, at)) {
        return false;
      }
      at += expected.length();
    }
    return openEnded || at == key.length();
  }

  private static String claim(String name, Identity caller) {
    return name.equals("sub") ? caller.subject() : caller.claims().getOrDefault(name, "");
  }
}
