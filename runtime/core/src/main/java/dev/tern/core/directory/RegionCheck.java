package dev.tern.core.directory;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Finds out for certain that a region has not joined. A host's own topology cannot tell that, for
 * it may be old. All the questions of a short while share one linearizable read of the directory.
 */
public final class RegionCheck {
  /** Any caller can make up such keys, and the directory serves the whole cluster. */
  private static final long PAUSE_MS = 250;

  private record Question(Predicate<Topology> claim, Consumer<Boolean> then) {}

  private final Loop loop;
  private final Directory directory;
  private List<Question> waiting = new ArrayList<>();
  private boolean busy;

  public RegionCheck(Loop loop, Directory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /**
   * Answers true if the region had not joined at some time after this call, and false if it had or
   * the directory did not say.
   */
  public void neverJoined(int region, Consumer<Boolean> then) {
    verify(latest -> latest.lacks(region), then);
  }

  /** The same, for any claim about the topology. */
  public void verify(Predicate<Topology> claim, Consumer<Boolean> then) {
    waiting.add(new Question(claim, then));
    if (!busy) {
      ask();
    }
  }

  private void ask() {
    List<Question> asked = waiting;
    waiting = new ArrayList<>();
    busy = !asked.isEmpty();
    if (busy) {
      // The empty topology follows no other, so proposing it changes nothing and reads the latest.
      directory.propose(Topology.EMPTY, latest -> answer(asked, latest));
    }
  }

  private void answer(List<Question> asked, Result<Topology> latest) {
    loop.scheduleMs(PAUSE_MS, this::ask);
    for (Question it : asked) {
      it.then().accept(latest instanceof Result.Ok<Topology> ok && it.claim().test(ok.value()));
    }
  }
}
