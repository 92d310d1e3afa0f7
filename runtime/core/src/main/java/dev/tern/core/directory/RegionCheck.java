package dev.tern.core.directory;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for certain that a region has not joined. A host's own topology cannot tell that, for
 * it may be old. All the questions of a short while share one linearizable read of the directory.
 */
public final class RegionCheck {
  /** Any caller can make up such keys, and the directory serves the whole cluster. */
  private static final long PAUSE_MS = 250;

  private final Loop loop;
  private final Directory directory;
  private List<Consumer<@Nullable Topology>> waiting = new ArrayList<>();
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
    readLatest(latest -> then.accept(latest != null && latest.lacks(region)));
  }

  /**
   * Passes on the topology as it is at some time after now, or null if the directory does not say.
   */
  public void readLatest(Consumer<@Nullable Topology> then) {
    waiting.add(then);
    if (!busy) {
      ask();
    }
  }

  private void ask() {
    List<Consumer<@Nullable Topology>> asked = waiting;
    waiting = new ArrayList<>();
    busy = !asked.isEmpty();
    if (busy) {
      // The empty topology follows no other, so proposing it changes nothing and reads the latest.
      directory.propose(Topology.EMPTY, latest -> answer(asked, latest));
    }
  }

  private void answer(List<Consumer<@Nullable Topology>> asked, Result<Topology> latest) {
    loop.scheduleMs(PAUSE_MS, this::ask);
    for (Consumer<@Nullable Topology> it : asked) {
      it.accept(latest instanceof Result.Ok<Topology> ok ? ok.value() : null);
    }
  }
}
