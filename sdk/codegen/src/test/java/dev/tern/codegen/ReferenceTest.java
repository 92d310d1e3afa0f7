package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Confirmed;
import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Lost;
import dev.tern.api.Reading;
import dev.tern.api.Receipt;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.Tentative;
import dev.tern.api.Tern;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How a generated reference turns calls into requests, and answers into futures. */
class ReferenceTest {
  private static final Receipt RECEIPT = () -> "r1";

  private Request request;
  private Consumer<Answer> listener;
  private final ChestRef chest = ChestRef.of(new Recorder(), "attic");

  @Test
  void optionsReachTheRequestAndLeaveTheOriginalReferenceAlone() {
    chest.withIdempotencyKey("once").ifVersion(4).withView(View.LATEST).add(3);
    assertThat(request)
        .usingRecursiveComparison()
        .withEqualsForFields(Object::equals, "method")
        .isEqualTo(new Request(ChestType.ADD, "attic", bytes(3), View.LATEST, "once", 4, false));

    chest.add(3);
    assertThat(request)
        .usingRecursiveComparison()
        .withEqualsForFields(Object::equals, "method")
        .isEqualTo(ChestRef.Requests.add("attic", 3));
  }

  @Test
  void anUpdateIsAwaitedPastItsTentativeAnswer() {
    CompletableFuture<Long> sum = chest.add(3);

    listener.accept(tentative(bytes(3), null));
    assertThat(sum).isNotDone();
    listener.accept(new Answer.Confirmed(9, bytes(8)));
    assertThat(sum).isCompletedWithValue(8L);
  }

  @Test
  void aQueryEndsWithItsTentativeAnswer() {
    CompletableFuture<Reading<Long>> coins = chest.withVersion().coins();

    listener.accept(tentative(bytes(3), null));

    assertThat(coins).isCompletedWithValue(new Reading<>(3L, 5, true, 40, 2, 7));
  }

  @Test
  void aTentativeSuccessMayEndInRejection() {
    CompletableFuture<Tentative<Long>> first = chest.tentatively().add(3);

    listener.accept(tentative(bytes(3), null));
    Tentative<Long> seen = first.resultNow();
    assertThat(seen).isEqualTo(new Tentative<>(3L, null, 5, 2, 7, RECEIPT, seen.verdict()));
    assertThat(seen.verdict()).isNotDone();

    listener.accept(new Answer.Rejected("full", false));
    assertThat(seen.verdict().exceptionNow()).isInstanceOf(Rejected.class).hasMessage("full");
  }

  @Test
  void aTentativeObjectionMayEndInConfirmation() {
    CompletableFuture<Tentative<Long>> first = chest.tentatively().add(3);

    listener.accept(tentative(null, "full"));
    listener.accept(new Answer.Confirmed(9, bytes(8)));

    assertThat(first.resultNow().result()).isNull();
    assertThat(first.resultNow().objection()).isEqualTo("full");
    assertThat(first.resultNow().verdict()).isCompletedWithValue(new Confirmed<>(8L, 9));
  }

  @Test
  void aVerdictMayComeWithNothingBeforeIt() {
    CompletableFuture<Tentative<Long>> first = chest.tentatively().add(3);

    listener.accept(new Answer.Confirmed(9, bytes(8)));

    assertThat(first.resultNow().result()).isEqualTo(8);
    assertThat(first.resultNow().verdict()).isCompletedWithValue(new Confirmed<>(8L, 9));
  }

  @Test
  void eachKindOfFailureHasItsOwnException() {
    Map.of(
            new Answer.Rejected("no", false), Rejected.class,
            new Answer.Rejected("no", true), Lost.class,
            new Answer.Refused(Answer.Cause.OVERLOADED, "no"), Refused.class,
            new Answer.InDoubt("no"), InDoubt.class,
            new Answer.Invalid(Answer.Flaw.TOO_LARGE, "no"), Invalid.class,
            new Answer.Confirmed(1, new byte[3]), Malformed.class)
        .forEach(
            (answer, exception) -> {
              CompletableFuture<?> plain = chest.label("a");
              listener.accept(answer);
              CompletableFuture<?> early = chest.tentatively().label("a");
              listener.accept(answer);

              assertThat(plain.exceptionNow()).isExactlyInstanceOf(exception);
              assertThat(early.exceptionNow()).isExactlyInstanceOf(exception);
            });
  }

  private static Answer tentative(byte[] result, String objection) {
    return new Answer.Tentative(5, result, objection, 2, 7, 40, RECEIPT);
  }

  private static byte[] bytes(long value) {
    return new Output().writeLong(value).toBytes();
  }

  private final class Recorder implements Tern {
    @Override
    public void call(Request made, Consumer<Answer> answers) {
      request = made;
      listener = answers;
    }

    @Override
    public void inquire(String receipt, Consumer<Answer> answers) {
      throw new AssertionError("a reference never inquires");
    }

    @Override
    public String mintKey() {
      throw new AssertionError("a reference never mints");
    }
  }
}
