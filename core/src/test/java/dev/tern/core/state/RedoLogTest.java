package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.CallId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RedoLogTest {
  @Test
  void givesBackPackedAndRecentUpdatesAlike() {
    RedoLog log = new RedoLog();
    List<String> added = new ArrayList<>();
    for (int i = 0; i < 513; i++) {
      byte[] bytes = {9, (byte) i, (byte) (i >> 8), 9};
      Update update = new Update(new CallId(i % 2 == 0, 7, i), -i, i - 1, 1000L * i, bytes, 1, 2);
      log.add(update, bytes);
      added.add(describe(update, bytes));
    }
    log.removeLast();

    List<String> given = new ArrayList<>();
    log.forEach((update, result) -> given.add(describe(update, result)));
    assertThat(given).isEqualTo(added.subList(0, 512)).hasSize(log.size());
  }

  private static String describe(Update update, byte[] result) {
    return List.of(update.id(), update.method(), update.ifVersion(), update.wallMs())
        + Arrays.toString(update.arguments().readRaw(update.argumentsLength()))
        + Arrays.toString(result);
  }
}
