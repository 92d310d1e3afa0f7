package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BackupSeriesTest {
  @Test
  void aBackupThatIsDatedAheadDoesNotPushOutYesterdays(@TempDir Path root) {
    Drill drill = new Drill(1, "tern", 0, "east");
    BackupSeries series = new BackupSeries(root);

    for (String day : List.of("2099-01-01", "2027-01-01", "2027-01-02")) {
      series.add(
          Instant.parse(day + "T00:00:00Z"), 2, it -> drill.await(drill.beginBackup(it)), _ -> {});
    }

    assertThat(new BackupFolder(root.resolve("2027-01-01T00-00-00Z")).verify().isComplete())
        .isTrue();
  }
}
