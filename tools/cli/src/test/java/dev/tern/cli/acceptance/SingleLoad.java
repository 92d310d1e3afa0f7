package dev.tern.cli.acceptance;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.acceptance.Reply.Status;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Callers that append to and read single-instance logs, and record all that they see. */
final class SingleLoad implements AutoCloseable {
  private static final int TRIES_IN_DOUBT = 3;
  private static final AtomicLong ENTRIES = new AtomicLong();

  record Attempt(
      String key, String entrance, Status status, String detail, long startNanos, long endNanos) {
    long nanos() {
      return endNanos - startNanos;
    }
  }

  private final Map<String, LogHistory> histories;
  private final Queue<Attempt> attempts = new ConcurrentLinkedQueue<>();
  private final Workers workers = new Workers();

  SingleLoad(List<String> keys) {
    histories = keys.stream().collect(toMap(identity(), _ -> new LogHistory()));
  }

  /** Adds a caller for each key, who picks one of these entrances for each attempt. */
  SingleLoad callers(List<? extends Entrance> entrances, long meanPauseMs) {
    histories.forEach(
        (key, history) ->
            workers.repeat(
                meanPauseMs,
                () -> {
                  if (ThreadLocalRandom.current().nextBoolean()) {
                    append(key, history, entrances);
                  } else {
                    read(key, history, Workers.anyOf(entrances));
                  }
                }));
    return this;
  }

  /** Makes one entry in each log from here, which claims those that are new. */
  SingleLoad begin(Entrance entrance) {
    Patience.together(
        List.copyOf(histories.keySet()),
        key -> {
          String entry = "e" + ENTRIES.incrementAndGet();
          long startNanos = System.nanoTime();
          Reply reply =
              Patience.until(
                  "the first entry of " + key, () -> entrance.append(key, entry), Reply::served);
          histories.get(key).confirmed(entry, reply.length(), startNanos, System.nanoTime());
          return reply;
        });
    return this;
  }

  private void append(String key, LogHistory history, List<? extends Entrance> entrances) {
    String entry = "e" + ENTRIES.incrementAndGet();
    long startNanos = System.nanoTime();
    boolean inDoubt = false;
    for (int tries = 0; tries < TRIES_IN_DOUBT; tries++) {
      Entrance entrance = Workers.anyOf(entrances);
      Reply reply = attempt(key, entrance, () -> entrance.append(key, entry));
      if (reply.is(Status.CONFIRMED)) {
        history.confirmed(entry, reply.length(), startNanos, System.nanoTime());
        return;
      }
      inDoubt |= reply.inDoubt();
      if (!inDoubt) {
        return;
      }
    }
    history.inDoubt(entry, startNanos);
  }

  private void read(String key, LogHistory history, Entrance entrance) {
    long startNanos = System.nanoTime();
    Reply reply = attempt(key, entrance, () -> entrance.entries(key));
    if (reply.is(Status.CONFIRMED)) {
      history.read(reply.entries(), startNanos, System.nanoTime());
    }
  }

  private Reply attempt(String key, Entrance entrance, Supplier<Reply> call) {
    long startNanos = System.nanoTime();
    Reply reply = call.get();
    attempts.add(
        new Attempt(
            key, entrance.name(), reply.status(), reply.detail(), startNanos, System.nanoTime()));
    assertThat(reply.status())
        .as(reply.detail())
        .isNotIn(Status.INVALID, Status.REJECTED, Status.TENTATIVE);
    return reply;
  }

  Stream<Attempt> attempts() {
    return attempts.stream();
  }

  /**
   * Waits until every log has served a call that began after the moment, and says how long that
   * took.
   */
  long awaitAllServedSince(long momentNanos) {
    return awaitAllServedSince(momentNanos, "");
  }

  /** The same, counting only entrances whose name holds the text, such as a region. */
  long awaitAllServedSince(long momentNanos, String through) {
    Map<String, Long> firstEnds = new ConcurrentHashMap<>();
    Supplier<Integer> unserved =
        () -> {
          Patience.sleepMs(100);
          attempts()
              .filter(
                  attempt ->
                      attempt.startNanos > momentNanos
                          && attempt.status == Status.CONFIRMED
                          && attempt.entrance.contains(through))
              .forEach(attempt -> firstEnds.merge(attempt.key, attempt.endNanos, Math::min));
          return histories.size() - firstEnds.size();
        };
    Patience.until("no log to be left unserved", unserved, count -> count == 0);
    return firstEnds.values().stream().mapToLong(end -> end - momentNanos).max().orElseThrow();
  }

  /** Stops the callers, reads every log one last time, and checks all that was seen against it. */
  void assertLinearizable(Entrance entrance) {
    close();
    List<List<String>> violations =
        Patience.together(
            List.copyOf(histories.keySet()),
            key -> {
              List<String> last =
                  Patience.until(
                          "the last read of " + key, () -> entrance.entries(key), Reply::served)
                      .entries();
              return histories.get(key).violations(last).stream()
                  .map(violation -> key + ": " + violation)
                  .toList();
            });
    assertThat(violations.stream().flatMap(List::stream).limit(20)).isEmpty();
  }

  @Override
  public void close() {
    workers.close();
  }
}
