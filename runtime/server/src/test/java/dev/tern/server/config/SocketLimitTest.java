package dev.tern.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.transport.OpenFiles;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketLimitTest {
  @ParameterizedTest
  @CsvSource({
    "8192, 1048576, false, 299593",
    "3900, 1048576, true,  110933",
    "8192,  132768, false, 100000",
    "8192,   20000, false,   8192",
    "8192,    1024, false,    512",
    " 256, 1048576, false,   9362"
  })
  void theScarcerOfHeapAndFilesDecides(long heapMib, long files, boolean secured, int sockets) {
    assertThat(SocketLimit.of(heapMib << 20, OpenFiles.within(files), secured)).isEqualTo(sockets);
  }

  @Test
  void aCommandReadsAnySettingAndANodeGivesNoSocketTheFilesOfTheStore() {
    int most = 10_000_000;
    assumeTrue(OpenFiles.HERE.sockets() < most, "this process has files for any setting");
    SettingsReader settings = new SettingsReader(Map.of("network.max_sockets", most));

    assertThat(NetworkConfig.read(settings, "east", false).maxSockets()).isEqualTo(most);
    assertThatThrownBy(() -> SocketLimit.requireRoomFor(most))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("network.max_sockets");
  }
}
