package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.CallId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RedoLogTest {
  private final RedoLog log = new RedoLog();
  private final List<String> added = new ArrayList<>();

  /** Updates that came alone, then every third of a source, then more alone than stay unpacked. */
  RedoLogTest() {
    IntStream.range(0, 10).forEach(this::addAlone);
    RecordedUpdates source =
        each -> IntStream.range(0, 30).forEach(i -> each.accept(update(10 + i), i));
    for (int i = 0; i < 30; i += 3) {
      log.add(source, i, resultOf(update(10 + i)));
      added.add(describe(update(10 + i)));
    }
    IntStream.range(40, 553).forEach(this::addAlone);
    log.removeLast();
    added.removeLast();
  }

  @Test
  void runsPackedReferredAndRecentUpdatesAlike() {
    List<String> given = new ArrayList<>();
    boolean same =
        log.redo(
            update -> {
              given.add(describe(update));
              return resultOf(update);
            });

    assertThat(same).isTrue();
    assertThat(given).isEqualTo(added).hasSize(log.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 13, 100, 551})
  void noticesAnUpdateThatComesOutDifferentlyOrFails(int number) {
    assertThat(log.redo(it -> it.id().sequence() == number ? new byte[2] : resultOf(it))).isFalse();
    assertThat(log.redo(it -> it.id().sequence() == number ? null : resultOf(it))).isFalse();
  }

  private void addAlone(int number) {
    log.add(update(number), resultOf(update(number)));
    added.add(describe(update(number)));
  }

  private static RecordedUpdate update(int i) {
    byte[] bytes = {9, (byte) i, (byte) (i >> 8), 9};
    return new RecordedUpdate(new CallId(i % 2 == 0, 7, i), -i, i - 1, 1000L * i, bytes, 1, 2);
  }

  private static byte[] resultOf(RecordedUpdate update) {
    return update.arguments().readRaw(update.argumentsLength());
  }

  private static String describe(RecordedUpdate update) {
    return List.of(update.id(), update.method(), update.ifVersion(), update.wallMs())
        + Arrays.toString(resultOf(update));
  }
}
