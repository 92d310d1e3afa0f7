package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.task.TaskCall.Kind;
import dev.tern.core.task.TaskCall.State;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Those calls of one run that have no answer, and get none unless they are sent again. While the
 * run lasts they are tried about as often as a later run would, so its length decides no race.
 */
final class StalledCalls {
  /** For how long an answer to a repeat may be awaited, ahead of a sleep or limit that is due. */
  static final long LAST_TRY_MS = 2000;

  /** A failure that is younger stands for a last try. */
  private static final long FRESH_MS = 1000;

  private static final long SHORTEST_PAUSE_MS = 200;

  private record Stall(long sinceMs, long calleeWakesMs) {}

  private final Loop loop;
  private final OpenCalls open;
  private final Consumer<TaskCall> send;
  private final Map<TaskCall, Stall> stalls = new LinkedHashMap<>(0);

  /** Repeats whose answers may have been ready for a while, and until when each is awaited. */
  private final Map<TaskCall, Long> awaitedUntilMs = new LinkedHashMap<>(0);

  private final Set<TaskCall> repeated = new HashSet<>(0);
  private long calleeWakesMs = RunEnding.NEVER;
  private long nextRoundMs = RunEnding.NEVER;
  private long pauseMs = MarkedTask.FIRST_PAUSE_MS;

  StalledCalls(Loop loop, OpenCalls open, Consumer<TaskCall> send) {
    this.loop = loop;
    this.open = open;
    this.send = send;
  }

  /** Takes a call that has failed, and is neither lost nor tried again under a limit. */
  void add(TaskCall call, Answer failure) {
    long nowMs = loop.millis();
    long inMs = AsleepAnswer.wakesInMs(failure);
    long wakesMs = inMs == RunEnding.NEVER ? inMs : nowMs + Math.max(inMs, SHORTEST_PAUSE_MS);
    stalls.put(call, new Stall(nowMs, wakesMs));
    calleeWakesMs = Math.min(calleeWakesMs, wakesMs);
    if (nextRoundMs == RunEnding.NEVER) {
      nextRoundMs = nowMs + loop.random().nextLong(pauseMs / 2, pauseMs);
      pauseMs = Math.min(2 * pauseMs, MarkedTask.LONGEST_PAUSE_MS);
    }
  }

  /** Takes a call that is about to be sent, and that an earlier try may have had an answer to. */
  void awaitRepeat(TaskCall call) {
    awaitedUntilMs.put(call, loop.millis() + Math.min(call.limitMs, LAST_TRY_MS));
  }

  /** Says that a try has had an answer of any kind. */
  void answered(TaskCall call) {
    if (!stalls.isEmpty() || !awaitedUntilMs.isEmpty()) {
      stalls.remove(call);
      awaitedUntilMs.remove(call);
    }
  }

  /** When the first task that one of them awaits will wake, on the loop's clock. */
  long calleeWakesMs() {
    return calleeWakesMs;
  }

  long nextTryMs() {
    return Math.min(calleeWakesMs, nextRoundMs);
  }

  void tryThoseDue() {
    long nowMs = loop.millis();
    if (nowMs >= nextTryMs()) {
      boolean isRound = nowMs >= nextRoundMs && !onlyRepeatsAreUnderWay();
      nextRoundMs = nowMs >= nextRoundMs ? RunEnding.NEVER : nextRoundMs;
      repeat((_, stall) -> isRound || stall.calleeWakesMs() <= nowMs);
    }
  }

  /** Calls that fail in turns must not keep the run from ending, or it would never be listed. */
  private boolean onlyRepeatsAreUnderWay() {
    return open.any(it -> it.underWay() && repeated.contains(it))
        && !open.any(it -> it.underWay() && !it.isSleep() && !repeated.contains(it));
  }

  /**
   * Gives each whose answer may have come about by then one more try. Work has none until it runs.
   */
  void tryOnceMore(long dueMs) {
    repeat((call, stall) -> call.kind != Kind.BLOCKING && stall.sinceMs() < dueMs - FRESH_MS);
  }

  /** Until when some repeat is awaited, which is in the past if none is. */
  long awaitedUntilMs() {
    return awaitedUntilMs.values().stream().max(Long::compare).orElse(Long.MIN_VALUE);
  }

  private void repeat(BiPredicate<TaskCall, Stall> which) {
    calleeWakesMs = RunEnding.NEVER;
    for (TaskCall call : List.copyOf(stalls.keySet())) {
      Stall stall = stalls.get(call);
      if (stall == null || (call.state != State.STALLED && call.state != State.FAILED)) {
        stalls.remove(call);
      } else if (which.test(call, stall)) {
        stalls.remove(call);
        repeated.add(call);
        awaitRepeat(call);
        send.accept(call);
      } else {
        calleeWakesMs = Math.min(calleeWakesMs, stall.calleeWakesMs());
      }
    }
  }
}
