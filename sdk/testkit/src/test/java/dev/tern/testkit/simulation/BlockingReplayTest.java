package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.Bank;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A retry is told the very ending that its first run was told. */
final class BlockingReplayTest {
  /** Holds more than plain values, so that no log can. */
  private static final class Unreachable extends Rejected {
    private static final long serialVersionUID = 1;

    private final URI address = URI.create("https://bank.example");

    Unreachable() {
      super("");
    }

    @Override
    public String getMessage() {
      return address.toString();
    }
  }

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private Bank bank = () -> "paid";

  @BeforeEach
  void settleTheTreasuries() {
    Services services = Services.NONE.with(Bank.class, () -> bank.ask());
    scenario.deploy(
        new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE), List.of(), services));
    scenario.call(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    scenario.call(scenario.inEast, TreasuryRef.Requests.change("far", 0));
  }

  static Stream<Rejected> rejections() {
    return Stream.of(new Bank.Declined(51), new Rejected("no ".repeat(1000)));
  }

  @ParameterizedTest
  @MethodSource("rejections")
  void aRetryIsToldTheRejectionThatTheFirstRunCaught(Rejected rejection) {
    bank = throwing(rejection);

    assertThat(heardByRetry(() -> "paid")).isEqualTo(rejection.toString());
  }

  @Test
  void everyRunIsToldOnlyTheReasonOfOneThatHoldsMoreThanPlainValues() {
    bank = throwing(new Unreachable());
    Object calm = scenario.confirmed(scenario.inWest, TreasuryRef.Requests.askBank("crown", "far"));

    assertThat(heardByRetry(() -> "paid"))
        .isEqualTo(calm)
        .isEqualTo(new Rejected("https://bank.example").toString());
  }

  static Stream<Exception> failuresThatMayPass() {
    return Stream.of(
        new IOException("the bank is down"),
        new SQLException("deadlock", "40P01", new IllegalStateException("two locks")),
        new ExecutionException(new IOException("reset", new URISyntaxException("", "none"))));
  }

  @ParameterizedTest
  @MethodSource("failuresThatMayPass")
  void noRunIsToldAnyOtherException(Exception failure) {
    bank = throwing(failure);

    assertThat(scenario.settled(scenario.inWest, TreasuryRef.Requests.askBank("other", "far")))
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(heardByRetry(() -> "paid")).isEqualTo("ends in 64");
  }

  @Test
  void aRetryIsToldTextThatEndsInHalfAnEmoji() {
    bank = () -> "no" + Character.highSurrogate(0x1F600);

    assertThat(heardByRetry(() -> "paid")).isEqualTo("ends in d83d");
  }

  /** The first is more than a batch holds. The second is too large only once it is encoded. */
  @ParameterizedTest
  @CsvSource({"a, 62000000", "€, 3000000"})
  void workWhoseResultIsTooLargeForTheLogIsNotDoneAgain(char letter, int length) {
    String statement = String.valueOf(letter).repeat(length);
    bank = () -> statement;

    assertThat(heardByRetry(() -> "again")).isEqualTo("ends in " + Integer.toHexString(letter));
    assertThat(scenario.cluster.count(HostStats.Event.TASK_WORK_REDONE)).isZero();
  }

  @Test
  void aRetryIsToldALargeResultThatFits() {
    bank = () -> "a".repeat(8_000_000);

    assertThat(heardByRetry(() -> "paid")).isEqualTo("ends in 61");
  }

  private static Bank throwing(Exception failure) {
    return () -> {
      throw failure;
    };
  }

  /** Stops the task after its work, and returns what the run that ends it says of that work. */
  private String heardByRetry(Bank later) {
    Request task = TreasuryRef.Requests.askBank("crown", "far").withIdempotencyKey("once");
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    scenario.world.runForMs(5000);
    bank = later;
    scenario.heal();
    scenario.world.runForMs(15_000);
    return (String) scenario.confirmed(scenario.inWest, task);
  }
}
