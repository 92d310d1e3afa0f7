package dev.tern.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.transport.OpenFiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketLimitTest {
  @ParameterizedTest
  @CsvSource({
    "8192, 1048576, false, 131072",
    "8192, 1048576, true,   65536",
    "8192,  132768, false, 100000",
    "8192,   20000, false,   8192",
    "8192,    1024, false,    512",
    " 256, 1048576, false,   4096"
  })
  void theScarcerOfHeapAndFilesDecides(long heapMib, long files, boolean secured, int sockets) {
    assertThat(SocketLimit.of(heapMib << 20, OpenFiles.within(files), secured)).isEqualTo(sockets);
  }
}
