package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Report;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ClusterMessageTest {
  @Test
  void anAssignmentCostsBytesByTheHostAndNotByTheShard() {
    assertThat(reportOf(3)).hasSizeLessThan(150);
    assertThat(reportOf(200)).hasSizeLessThan(200 * 32);
  }

  @Test
  void aTruncatedMessageIsMalformed() {
    byte[] bytes = reportOf(3);
    for (int length = 0; length < bytes.length; length++) {
      Input in = new Input(bytes, 0, length);
      assertThatThrownBy(() -> ClusterMessage.read(in)).isInstanceOf(Malformed.class);
    }
  }

  @Test
  void aDamagedAssignmentIsMalformedOrStillNamesOnlyItsMembers() {
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 5000; i++) {
      byte[] bytes = reportOf(3);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        if (ClusterMessage.read(new Input(bytes)) instanceof Report report
            && report.news().assignment() != null) {
          IntStream.range(0, Limits.SHARDS).forEach(report.news().assignment()::owner);
          IntStream.range(0, Limits.SHARDS).forEach(report.news().assignment().ownedSince()::get);
        }
      } catch (Malformed _) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static byte[] reportOf(int hosts) {
    List<Member> members =
        World.seeds("a", hosts).stream()
            .map(address -> new Member(address, 7, "node", "zone"))
            .toList();
    ShardMap owners = ShardMap.of(shard -> shard * hosts / Limits.SHARDS);
    ViewUpdate news =
        new ViewUpdate(
            null,
            new Assignment(
                1,
                1,
                members,
                owners,
                ShardMap.EMPTY,
                ShardNumbers.of(_ -> 1),
                StaleLeaseHolders.NONE));
    Output out = new Output();
    new Report(
            members.getFirst().address(),
            null,
            0,
            0,
            0,
            0,
            1,
            0,
            LeaseBarrier.NOT_YET,
            news,
            List.of(),
            ClusterMessage.Lease.NONE,
            null)
        .write(out);
    return out.toBytes();
  }
}
