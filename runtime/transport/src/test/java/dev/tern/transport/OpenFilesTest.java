package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenFilesTest {
  @ParameterizedTest
  @ValueSource(longs = {256, 1024, 2048, 8192, 20_000, 32_768, 40_960, 1 << 20, Long.MAX_VALUE})
  void allConnectionsTogetherLeaveTheStoreItsFiles(long files) {
    assertLeavesTheStoreItsFiles(files, OpenFiles.within(files));
    assertLeavesTheStoreItsFiles(files, OpenFiles.within(files, 10_000_000));
  }

  @Test
  void aNodeThatAsksForMoreSocketsGetsThemFromTheOtherConnections() {
    assertThat(OpenFiles.within(20_000, 12_600).sockets()).isEqualTo(12_600);
    assertThat(OpenFiles.within(20_000, 100)).isEqualTo(OpenFiles.within(20_000));
  }

  private static void assertLeavesTheStoreItsFiles(long files, OpenFiles rooms) {

    assertThat(files - rooms.sockets() - rooms.http() - rooms.ternPort() - rooms.waiting())
        .isGreaterThanOrEqualTo(Math.min(files / 4, 4096));
    assertThat(rooms.waiting()).isPositive();
  }

  @Test
  void theRecommendedLimitHasRoomForTheMostOfEach() {
    assertThat(OpenFiles.within(40_960)).isEqualTo(new OpenFiles(8192, 8192, 16_384, 2048));
  }
}
