package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.WorkFailed;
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
import java.io.UncheckedIOException;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A retry is told the very ending that its first run was told, or does the work again. */
final class BlockingReplayTest {
  /** Holds more than plain values, so that no log can. */
  private static final class Unreachable extends IOException {
    private static final long serialVersionUID = 1;

    private final URI address = URI.create("https://bank.example");

    @Override
    public String getMessage() {
      return address.toString();
    }
  }

  /** A copy of it would lack its status. */
  private static final class BadResponse extends IOException {
    private static final long serialVersionUID = 1;

    private final transient int status;

    BadResponse(int status) {
      this.status = status;
    }

    @Override
    public String getMessage() {
      return "status " + status;
    }
  }

  private static final class LoadedLate {
    @SuppressWarnings("StaticAssignmentOfThrowable") // Applications do keep such constants.
    static final IOException CLOSED = new IOException("closed");
  }

  private static final class Refilling implements Bank {
    @SuppressWarnings("StaticAssignmentOfThrowable") // Applications do keep such constants.
    static final IOException DECLINED = new IOException("declined");

    @Override
    public String ask() throws IOException {
      throw (IOException) DECLINED.fillInStackTrace();
    }
  }

  private static final class RefillingByReference implements Bank {
    @Override
    public String ask() throws IOException {
      try {
        return Optional.<String>empty().orElseThrow(Refilling.DECLINED::fillInStackTrace);
      } catch (Throwable thrown) {
        throw (IOException) thrown;
      }
    }
  }

  private static final class Retracing implements Bank {
    @Override
    public String ask() throws IOException {
      Refilling.DECLINED.setStackTrace(Thread.currentThread().getStackTrace());
      throw Refilling.DECLINED;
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

  static Stream<Supplier<Exception>> failures() {
    return Stream.of(
        () -> new IOException("the bank is down"),
        () -> new SQLException("deadlock", "40P01", new IllegalStateException("two locks")),
        () -> new Bank.Declined(51),
        () -> new Rejected("no ".repeat(1000)));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void aRetryIsToldTheExceptionThatTheFirstRunCaught(Supplier<Exception> failure) {
    bank =
        () -> {
          throw failure.get();
        };

    assertThat(heardByRetry(() -> "paid")).isEqualTo(Bank.describe(failure.get()));
  }

  @Test
  @ExpectedToFail("E151")
  void orOneThatHoldsMoreThanPlainValues() {
    aRetryIsToldTheExceptionThatTheFirstRunCaught(Unreachable::new);
  }

  @Test
  void andOneWhoseCauseAThreadOfTheJdkMade() {
    bank = onAnotherThread(Optional.<String>empty()::orElseThrow);

    assertThat(heardByRetry(() -> "paid")).contains("caused by java.util.NoSuchElementException");
    assertThat(scenario.cluster.count(HostStats.Event.TASK_WORK_REDONE)).isZero();
  }

  @Test
  void andOneWhoseCauseAThreadOfALibraryMade() {
    bank = onAnotherThread(() -> "paid".substring(5));

    assertThat(heardByRetry(() -> "paid")).contains("caused by");
  }

  @Test
  void aRetryIsToldTextThatEndsInHalfAnEmoji() {
    bank = () -> "no" + Character.highSurrogate(0x1F600);

    assertThat(heardByRetry(() -> "paid")).isEqualTo("ends in d83d");
  }

  /** The first is more than a batch holds. The second is too large only once it is encoded. */
  @ParameterizedTest
  @CsvSource({"a, 62000000", "€, 3000000"})
  void workWhoseResultIsTooLargeForTheLogIsDoneAgain(char letter, int length) {
    String statement = String.valueOf(letter).repeat(length);
    bank = () -> statement;

    assertThat(heardByRetry(bank)).isEqualTo("ends in " + Integer.toHexString(letter));
    assertThat(scenario.cluster.count(HostStats.Event.TASK_WORK_REDONE)).isPositive();
  }

  @Test
  void aRetryIsToldALargeResultThatFits() {
    bank = () -> "a".repeat(8_000_000);

    assertThat(heardByRetry(() -> "paid")).isEqualTo("ends in 61");
  }

  static Stream<Arguments> failuresThatNoLogHoldsAsTheyAre() {
    String standIn = WorkFailed.class.getName() + ": ";
    return Stream.of(
        throwing(Unreachable::new, standIn + "https://bank.example"),
        throwing(
            () -> new BadResponse(402),
            standIn + "status 402, caused by null, for " + BadResponse.class.getName()),
        throwing(() -> new IOException("x".repeat(100_000)), standIn + "xxx"),
        throwing(
            () -> new ExecutionException("async", new BadResponse(402)),
            "ExecutionException: async, caused by " + standIn + "status 402"),
        throwing(() -> Bank.CLOSED, "closed, caused by null, a constant"),
        throwing(() -> new UncheckedIOException(Bank.CLOSED), "closed, a constant"),
        throwing(() -> Bank.FROZEN, "Rejected: frozen"),
        throwing(() -> LoadedLate.CLOSED, "IOException: closed"),
        Arguments.of(new Refilling(), "IOException: declined"),
        Arguments.of(new RefillingByReference(), "IOException: declined"),
        Arguments.of(new Retracing(), "IOException: declined"));
  }

  private static Arguments throwing(Supplier<Exception> failure, String heard) {
    Bank failing =
        () -> {
          throw failure.get();
        };
    return Arguments.of(failing, heard);
  }

  @ParameterizedTest
  @MethodSource("failuresThatNoLogHoldsAsTheyAre")
  void aRetryIsToldWhatACalmRunIsThoughTheWorkWouldNowSucceed(Bank failing, String heard) {
    bank = failing;
    Object calm = scenario.confirmed(scenario.inWest, TreasuryRef.Requests.askBank("crown", "far"));

    assertThat(heardByRetry(() -> "paid")).isEqualTo(calm).contains(heard);
    assertThat(scenario.cluster.count(HostStats.Event.TASK_WORK_REDONE)).isZero();
  }

  @Test
  void aFirstRunIsToldTheVeryConstantThatItsWorkThrew() {
    bank =
        () -> {
          throw Bank.CLOSED;
        };

    assertThat(scenario.confirmed(scenario.inWest, TreasuryRef.Requests.askBank("crown", "far")))
        .isEqualTo(Bank.describe(Bank.CLOSED));
  }

  /** As an asynchronous client, whose future the work waits for. */
  private static Bank onAnotherThread(Supplier<String> ask) {
    return () -> CompletableFuture.supplyAsync(ask, Thread.ofPlatform()::start).get();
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
