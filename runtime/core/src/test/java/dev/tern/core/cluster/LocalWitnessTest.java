package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LocalWitnessTest {
  @Test
  void noZoneOfThreeHoldsMostOfThemWhateverRunsWereDrawn() {
    List<Address> hosts = World.seeds("a", 9);
    List<Member> members =
        IntStream.range(0, 9)
            .mapToObj(i -> new Member(hosts.get(i), i, "node", "zone-" + i / 3))
            .toList();
    Assignment assignment =
        new Assignment(
            1,
            1,
            members,
            ShardMap.EMPTY,
            ShardMap.EMPTY,
            ShardNumbers.of(_ -> 1),
            StaleLeaseHolders.NONE);

    assertThat(LocalWitness.among(assignment))
        .extracting(it -> it.run() / 3)
        .containsExactlyInAnyOrder(0L, 0L, 1L, 1L, 2L);
  }
}
