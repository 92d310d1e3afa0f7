package dev.tern.recovery;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Updates from every region, which keep moving the actors, and a record of what was confirmed. */
final class Traffic {
  private static final int SINGLES = 24;
  private static final int MULTIS = 6;

  /** One update, under an idempotency key, and when it was confirmed. */
  static final class Update {
    final String key;
    final long tag;
    final String region;
    final Request request;
    long sentAtMs;
    long confirmedAtMs = Long.MAX_VALUE;
    boolean undecided;

    Update(String key, long tag, String region, Request request) {
      this.key = key;
      this.tag = tag;
      this.region = region;
      this.request = request;
    }
  }

  final List<Update> updates = new ArrayList<>();
  private final Drill drill;
  private final List<String> keys = new ArrayList<>();
  private boolean stopped;

  Traffic(Drill drill) {
    this.drill = drill;
    IntStream.range(0, MULTIS).forEach(i -> keys.add("multi-" + i));
    IntStream.range(0, SINGLES)
        .forEach(
            i ->
                keys.add(
                    i % 3 == 0 ? drill.client(anyRegion()).caller().mintKey() : "single-" + i));
    next();
  }

  static boolean isMulti(String key) {
    return key.startsWith("multi");
  }

  static Request append(String key, long tag) {
    return isMulti(key)
        ? MultiProbeRef.Requests.append(key, tag, 0)
        : SingleProbeRef.Requests.append(key, tag, 0);
  }

  List<String> keys() {
    return keys;
  }

  List<Long> tagsOf(String key, Predicate<Update> which) {
    return updates.stream()
        .filter(it -> it.key.equals(key))
        .filter(which)
        .map(it -> it.tag)
        .toList();
  }

  void stop() {
    stopped = true;
  }

  private void next() {
    if (stopped) {
      return;
    }
    SplittableRandom random = drill.world.random();
    drill.world.after(random.nextLong(30 * World.MS), this::next);
    String key = keys.get(random.nextInt(keys.size()));
    long tag = updates.size();
    Request request = append(key, tag).withIdempotencyKey("update-" + tag);
    Update update =
        new Update(
            key,
            tag,
            anyRegion(),
            !isMulti(key) && random.nextInt(3) == 0 ? request.withMoveHere() : request);
    if (drill.client(update.region).connected()) {
      updates.add(update);
      update.sentAtMs = drill.world.millis();
      drill
          .client(update.region)
          .caller()
          .call(
              update.request,
              answer -> {
                update.undecided = answer instanceof Answer.Tentative;
                if (answer instanceof Answer.Confirmed) {
                  update.confirmedAtMs = drill.world.millis();
                }
              });
    }
  }

  private String anyRegion() {
    return drill.regionNames().get(drill.world.random().nextInt(drill.regionNames().size()));
  }
}
