package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds a shard's calls and inquiries about keys that name a region of which the host has not
 * heard, while the directory is asked. If there is no such region, no sequencer would ever give a
 * verdict. But it may have only just joined, and then an update that was refused could be
 * overtaken.
 */
final class UnknownRegions {
  private static final int WAIT_MS = 1000;

  /** So that a call's retries do not each wait again, until its deadline leaves it in doubt. */
  private static final int REFUSE_FOR_MS = 2000;

  /** Any caller can make up such keys. */
  private static final int MOST_REGIONS = 16;

  private static final Answer UNHEARD_OF =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "the key names a region that this one has not heard of; use a key as it was minted");

  private static final Answer NO_SUCH_REGION =
      new Answer.Invalid(
          Answer.Flaw.MALFORMED,
          "the key looks minted, but no region of its number has joined; mint one, or use a key that does not start with ~NUMBER~");

  private record Held(CallAttempt attempt, Consumer<CallAttempt> resume) {}

  private final Shard shard;

  /** By region, in order of arrival. An empty list stands for a recent refusal. */
  private final Int2ObjectOpenHashMap<List<Held>> held = new Int2ObjectOpenHashMap<>(1);

  /** The highest id that the directory has vouched for. Ids are given out in turn. */
  private int joined;

  UnknownRegions(Shard shard) {
    this.shard = shard;
  }

  /** Whether a call may go on now. If not, it is answered or resumed within a second. */
  boolean admits(CallAttempt attempt, Consumer<CallAttempt> resume) {
    int region = attempt.call().actor().birthRegion();
    if (known(region)) {
      // The topology may have come first, and this call must not pass those that wait.
      if (!held.isEmpty() && held.get(region) instanceof List<Held> earlier) {
        release(region, earlier);
      }
      return true;
    }
    List<Held> waiting = held.get(region);
    if (waiting == null && held.size() < MOST_REGIONS) {
      ask(region, new ArrayList<>(List.of(new Held(attempt, resume))));
    } else if (waiting == null || waiting.isEmpty()) {
      attempt.answer(UNHEARD_OF);
    } else {
      waiting.add(new Held(attempt, resume));
    }
    return false;
  }

  boolean known(int region) {
    return !shard.host().cluster().topology().lacks(region) || region <= joined;
  }

  private void ask(int region, List<Held> waiting) {
    held.put(region, waiting);
    shard.schedule(WAIT_MS, () -> release(region, waiting));
    shard.schedule(WAIT_MS + REFUSE_FOR_MS, () -> forget(region, waiting));
    int earlier = waiting.size();
    shard
        .host()
        .regionCheck()
        .readLatest(
            latest ->
                shard.run(
                    () -> {
                      if (latest != null && latest.lacks(region) && !known(region)) {
                        turnAway(region, waiting, earlier);
                      } else {
                        joined = latest != null ? Math.max(joined, region) : joined;
                        release(region, waiting);
                      }
                    }));
  }

  /** A call that came after the question may have a key of a region that joined in between. */
  private void turnAway(int region, List<Held> waiting, int earlier) {
    if (waiting.isEmpty()) {
      return;
    }
    List<Held> all = List.copyOf(waiting);
    waiting.clear();
    forget(region, waiting);
    if (all.size() > earlier) {
      ask(region, new ArrayList<>(all.subList(earlier, all.size())));
    }
    all.subList(0, earlier).forEach(it -> it.attempt().answer(NO_SUCH_REGION));
  }

  @SuppressWarnings("ReferenceEquality") // A later question has a list of its own.
  private void forget(int region, List<Held> waiting) {
    if (held.get(region) == waiting) {
      held.remove(region);
    }
  }

  private void release(int region, List<Held> waiting) {
    List<Held> released = List.copyOf(waiting);
    waiting.clear();
    for (Held it : released) {
      if (!known(region)) {
        it.attempt().answer(UNHEARD_OF);
      } else if (!it.attempt().answered()) {
        it.resume().accept(it.attempt());
      }
    }
  }
}
