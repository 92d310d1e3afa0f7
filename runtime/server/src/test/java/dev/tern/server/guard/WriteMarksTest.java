package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rejection is undone unless the woven code has shown that it changed nothing. */
final class WriteMarksTest {
  private final WeavingLoader loader = WatchdogTest.newLoader();
  private final ActorType<?> type;
  private final LiveState live;
  private final byte[] opened;

  WriteMarksTest() throws ReflectiveOperationException {
    Object bare = loader.loadClass(CloakroomType.class.getName()).getField("INSTANCE").get(null);
    type = new GuardedType<>((ActorType<?>) bare, 10_000);
    live =
        new LiveState(
            type,
            ActorId.of(type.id(), "c"),
            StoredState.NO_BYTES,
            0,
            () -> SchemaHistory.NONE,
            new Output(),
            new ActorFailures(() -> 0));
    live.keepEffects(0);
    apply(CloakroomRef.Requests.open("c", 0));
    opened = Objects.requireNonNull(live.encode());
  }

  @AfterEach
  void close() throws IOException {
    loader.close();
  }

  @ParameterizedTest
  @CsvSource({"1,bo", "2,ana", "10,bo"})
  void oneThatOnlyChecksNeedsNoUndo(int peg, String guest) {
    assertThat(apply(CloakroomRef.Requests.hang("c", peg, List.of(guest))))
        .matches(live::isDeliberate);
    assertThat(type.lastRunWroteNothing()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "field",
        "array",
        "helper",
        "map",
        "view",
        "entry",
        "sort",
        "arraycopy",
        "getChars",
        "interface",
        "supplier",
        "reference",
        "unbound",
        "callback",
        "finally"
      })
  void anyChangeIsUndone(String how) {
    assertThat(apply(CloakroomRef.Requests.changeAndReject("c", how))).matches(live::isDeliberate);
    apply(CloakroomRef.Requests.nothing("c"));

    assertThat(live.encode()).isEqualTo(opened);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRejectionThatWasNotUndoneMustHoldWhenTheUpdatesBeforeItRunAgain(boolean byChance) {
    apply(byChance ? CloakroomRef.Requests.draw("c") : CloakroomRef.Requests.nothing("c"));
    apply(CloakroomRef.Requests.tellVisits("c"));
    apply(CloakroomRef.Requests.changeAndReject("c", "field"));

    assertThat(live.encode()).isEqualTo(byChance ? null : opened);
  }

  private Answer apply(Request request) {
    byte[] arguments = request.arguments();
    return live.apply(
        new RecordedUpdate(
            CallId.NONE,
            request.method().id(),
            Request.ANY_VERSION,
            0,
            arguments,
            0,
            arguments.length));
  }
}
