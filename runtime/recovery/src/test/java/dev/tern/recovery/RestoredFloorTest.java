package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Ancestry;
import dev.tern.testkit.probe.SingleProbeRef;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores that know nothing of each other follow within minutes, and use no version twice. */
final class RestoredFloorTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  @TempDir Path root;

  @Test
  void anOlderBackupAfterANewerOneAndThenTheNewerAgain() {
    Drill first = new Drill(1, "tern", 0, "east");
    append(first);
    BackupFolder older = first.backUpAtOnce(root.resolve("older"));
    Drill second = restored(2, older);
    long ofSecond = append(second);
    BackupFolder newer = second.backUpAtOnce(root.resolve("newer"));

    List<Long> versions =
        List.of(
            ofSecond,
            append(restored(3, newer)),
            append(restored(4, older)),
            append(restored(5, newer)));

    assertThat(versions).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void thoughTheClockIsFarBehindTheFloorOfTheirBackup() {
    Ancestry ahead = Ancestry.NONE.withFloorRaised(NOW_MS + 86_400_000);

    long one = ahead.withFloorRaised(NOW_MS).floor();
    long other = ahead.withFloorRaised(NOW_MS + 60_000).floor();

    assertThat(List.of(one, other)).allMatch(it -> it > ahead.floor() + 100_000_000);
    assertThat(Math.abs(other - one)).isGreaterThan(10_000_000);
  }

  /** Every world's clock starts alike, so each waits a minute longer than the last. */
  private static Drill restored(int number, BackupFolder backup) {
    Drill next = new Drill(number, "tern-" + number, 1, "east");
    next.world.runForMs(number * 60_000L);
    next.restore("east", backup);
    return next;
  }

  private static long append(Drill in) {
    Answer answer = in.call("east", SingleProbeRef.Requests.append("ana", 1, 0)).getFirst();
    return ((Answer.Confirmed) answer).version();
  }
}
