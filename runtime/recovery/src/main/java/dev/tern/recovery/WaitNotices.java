package dev.tern.recovery;

import dev.tern.core.port.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells an operator what a command waits for: each reason once, whichever host gives it, and not
 * one for every shard.
 */
final class WaitNotices {
  private static final int GAP_MS = 5000;

  private final Loop loop;
  private final Consumer<String> say;
  private final Set<String> told = new HashSet<>();
  private long quietUntilMs = Long.MIN_VALUE;

  WaitNotices(Loop loop, Consumer<String> say) {
    this.loop = loop;
    this.say = say;
  }

  void tell(String wait, String reason) {
    if (loop.millis() >= quietUntilMs && told.add(reason.replaceFirst("^\\S+: ", ""))) {
      quietUntilMs = loop.millis() + GAP_MS;
      say.accept(wait + ": " + reason);
    }
  }
}
