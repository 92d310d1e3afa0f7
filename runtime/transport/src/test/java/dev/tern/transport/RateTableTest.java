package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateTableTest {
  private long nowNanos = -5;
  private final RateTable table = new RateTable(10, 4, () -> nowNanos);

  private long takeAll(String name) {
    return IntStream.range(0, 1000).filter(_ -> table.take(table.bucketOf(name), 1)).count();
  }

  @Test
  void aNameHasItsBurstAndThenItsRateHoweverOftenItIsRefused() {
    assertThat(takeAll("ana")).isEqualTo(40);
    nowNanos += 1_000_000_000L;
    assertThat(takeAll("ana")).isEqualTo(10);
    nowNanos += 3_600_000_000_000L;
    assertThat(takeAll("ana")).isEqualTo(40);
    table.charge(table.bucketOf("ana"), -3);
    assertThat(takeAll("ana")).isEqualTo(3);
  }

  @Test
  void aFloodOfNamesNeitherClearsADebtNorPassesItOn() {
    takeAll("mallory");

    long refused =
        IntStream.range(0, 100_000).filter(i -> !table.take(table.bucketOf("p" + i), 1)).count();

    // One name in 2^30 shares both cells.
    assertThat(refused).isLessThan(2);
    assertThat(takeAll("mallory")).isZero();
  }

  @Test
  void anIpv6ClientIsItsPrefix() {
    assertThat(nameOf("2001:db8:1:2::1")).isEqualTo(nameOf("2001:db8:1:2:ffff::9"));
    assertThat(nameOf("2001:db8:1:3::1")).isEqualTo("2001:db8:1:3::/64");
    assertThat(nameOf("::ffff:10.0.0.1")).isEqualTo("10.0.0.1");
  }

  @Test
  void proxiesAreAddressesOrRangesAndNeverNames() {
    RateLimits rates =
        new RateLimits(
            1, 1, 1, List.of(RateLimits.range("10.1.0.0/16"), RateLimits.range("fd00::7")));

    assertThat(List.of("10.1.2.3", "10.2.0.1", "fd00::7", "fd00::8"))
        .filteredOn(it -> rates.isProxy(new InetSocketAddress(InetAddress.ofLiteral(it), 1)))
        .containsExactly("10.1.2.3", "fd00::7");
    for (String bad : List.of("localhost", "10.0.0.0/33", "10.0.0.0/")) {
      assertThatThrownBy(() -> RateLimits.range(bad)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  private static String nameOf(String literal) {
    return ConnectionLimiter.Client.nameOf(InetAddress.ofLiteral(literal));
  }
}
