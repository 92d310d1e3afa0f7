package dev.tern.testkit.history;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.probe.Sight;
import org.jspecify.annotations.Nullable;

/** One answer, when it came, and the state that it showed, if any. */
public record ObservedAnswer(long nanos, Answer answer, @Nullable Sight sight) {
  @Override
  public String toString() {
    String what =
        switch (answer) {
          case Answer.Confirmed it -> "Confirmed[version=" + it.version() + "]";
          case Answer.Tentative it ->
              "Tentative[version="
                  + it.version()
                  + ", epoch="
                  + it.epoch()
                  + ", position="
                  + it.position()
                  + "]";
          default -> answer.toString();
        };
    return what + " at " + nanos / 1e6 + " ms" + (sight == null ? "" : " showing " + sight.log());
  }
}
