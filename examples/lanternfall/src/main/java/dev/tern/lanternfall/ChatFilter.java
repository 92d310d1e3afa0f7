package dev.tern.lanternfall;

import java.util.regex.Pattern;

/**
 * A service that an update may use, because it never blocks and answers alike on every node. The
 * node makes one, and passes it to each {@link Guild}.
 */
public class ChatFilter {
  private final Pattern links = Pattern.compile("https?://\\S+");

  public String clean(String text) {
    return links.matcher(text).replaceAll("[link]");
  }
}
