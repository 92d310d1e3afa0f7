package dev.tern.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two starts on the same old disks have the same position, and only their ids differ (N2). */
final class LogLineageTest {
  private static final long ID = 0x7A5B_C3D9_E8F1_2345L;

  @Test
  void theyAreToldApartByAnyOfThirtySixBitsAlsoOnceWritten() {
    LogLineage first = sent(LogLineage.ORIGIN.afterColdStart(101, ID));

    assertThat(first.lacks(200, LogLineage.ORIGIN.afterColdStart(101, ID))).isFalse();
    assertThat(IntStream.range(0, 36))
        .allMatch(bit -> first.lacks(200, LogLineage.ORIGIN.afterColdStart(101, ID ^ (1L << bit))));
  }

  @Test
  void aStartOfDiskFormat8KeepsItsBytesAndItsPlaceBesideALaterOne() {
    byte[] stored = new Output().writeVarLong(1).writeVarLong((101L << 20) | 0x12345).toBytes();
    LogLineage old = LogLineage.read(new Input(stored));
    LogLineage replayed =
        LogLineage.ORIGIN.afterColdStart(101, LogLineage.shortId(ID)).onlyLatest();

    assertThat(replayed.write(new Output()).toBytes()).isEqualTo(stored);
    assertThat(sent(old.afterColdStart(300, ID)).through(200)).isEqualTo(old);
  }

  private static LogLineage sent(LogLineage lineage) {
    return LogLineage.read(new Input(lineage.write(new Output()).toBytes()));
  }
}
