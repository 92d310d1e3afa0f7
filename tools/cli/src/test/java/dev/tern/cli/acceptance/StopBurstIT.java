package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Many runaway runs on one loop cost it little more than one does. */
final class StopBurstIT {
  private static final int ACTORS = 12;
  private static final Pattern STOP = Pattern.compile("is stopped, having computed for (\\d+) ms");

  @Test
  void onlyTheFirstOfManyRemindersThatSpinGetsTheFullLimit() throws IOException {
    try (var rogues = new RogueCluster(StopBurstIT.class, "--regions 1 --nodes 1")) {
      for (int i = 0; i < ACTORS; i++) {
        assertThat(rogues.count("Rogue/k" + i)).isZero();
      }
      try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < ACTORS; i++) {
          String path = "Rogue/k" + i + "/remind";
          callers.execute(() -> rogues.http().call(path, "spin"));
        }
      }

      List<Integer> chargedMs =
          Patience.until("every stop", () -> chargedMs(rogues), it -> it.size() >= ACTORS);

      assertThat(chargedMs).filteredOn(it -> it >= 400).hasSize(1);
      Patience.until("an honest run", () -> rogues.http().call("Rogue/k0/add"), Reply::served);
      rogues.assertNoNodeDied();
    }
  }

  private static List<Integer> chargedMs(RogueCluster rogues) {
    return STOP.matcher(rogues.logs()).results().map(it -> Integer.valueOf(it.group(1))).toList();
  }
}
