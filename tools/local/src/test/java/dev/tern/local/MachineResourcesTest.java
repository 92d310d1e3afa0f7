package dev.tern.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.server.config.HostConfig;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineResourcesTest {
  @ParameterizedTest
  @CsvSource({"2, 1024, 9, 1", "64, 1536, 3, 3", "96, 4096, 9, 3", "64, 65536, 3, 4"})
  void theLoopsThatItChoosesFitTheHeapThatItChooses(
      int cores, long memoryMib, int nodes, int expectedLoops) {
    MachineResources machine = new MachineResources(cores, memoryMib);
    int heapMib = machine.heapMibForEachOf(nodes);
    int loops = machine.loopsForEachOf(nodes, heapMib);

    new HostConfig(loops, 16 << 20, List.of(), 0, 0, 0, 0, 800, 1, 10, HostConfig.Deploy.NONE)
        .requireFit((long) heapMib << 20);
    assertThat(loops).isEqualTo(expectedLoops);
  }
}
