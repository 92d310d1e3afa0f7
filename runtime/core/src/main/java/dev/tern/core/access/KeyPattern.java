package dev.tern.core.access;

import dev.tern.api.Identity;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The keys that a {@link AccessRule} covers: text, in which {@code {name}} stands for a claim of
 * the caller's token, and a last {@code *} for anything. A claim's value is never read as a
 * pattern.
 *
 * @param parts text and the names of claims, by turns
 * @param issuers those whose tokens it can match; empty for any
 */
public record KeyPattern(List<String> parts, boolean openEnded, Set<String> issuers) {
  /** Throws {@link IllegalArgumentException} with what it expected. */
  public static KeyPattern parse(String pattern) {
    if (!pattern.matches("([^{}*]|\\{[^{}*]+})*\\*?")) {
      throw new IllegalArgumentException(
          "expected a key such as \"{sub}\", \"team-{team}\" or \"public-*\"");
    }
    return new KeyPattern(
        List.of(pattern.replace("*", "").split("[{}]")), pattern.endsWith("*"), Set.of());
  }

  public KeyPattern trusting(Set<String> only) {
    return new KeyPattern(parts, openEnded, only);
  }

  /**
   * Whether it has a claim that two issuers could give the same value, and nothing to part them.
   */
  public boolean mixesIssuers() {
    List<String> claims =
        IntStream.range(0, parts.size() / 2).mapToObj(i -> parts.get(2 * i + 1)).toList();
    return issuers.isEmpty()
        && !claims.isEmpty()
        && !claims.contains("sub")
        && !claims.contains("iss");
  }

  boolean matches(String key, Identity caller) {
    if (!issuers.isEmpty() && !issuers.contains(claim("iss", caller))) {
      return false;
    }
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
