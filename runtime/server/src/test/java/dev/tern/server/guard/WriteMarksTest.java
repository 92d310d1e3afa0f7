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
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rejection is undone unless the woven code has shown that it changed nothing. */
final class WriteMarksTest {
  private static final List<String> WAYS =
      List.of(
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
          "finally");

  private final WeavingLoader loader = WatchdogTest.newLoader();
  private final ActorType<?> type;
  private final LiveState live;
  private final byte[] opened;

  WriteMarksTest() throws ReflectiveOperationException {
    type = woven(CloakroomType.class);
    live = newState(type);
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
  @FieldSource("WAYS")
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

  @Test
  void aReadThatReordersAMapIsUndone() {
    apply(CloakroomRef.Requests.hang("c", 2, List.of("bo")));
    apply(CloakroomRef.Requests.orderByAccess("c"));
    byte[] before = live.encode();
    assertThat(apply(CloakroomRef.Requests.hang("c", 1, List.of("cy"))))
        .matches(live::isDeliberate);
    apply(CloakroomRef.Requests.nothing("c"));

    assertThat(live.encode()).isEqualTo(before);
  }

  @Test
  void soIsOneOfASubclassThatAnAdapterStores() throws ReflectiveOperationException {
    LiveState with = newState(woven(JukeboxType.class));
    LiveState without = newState(JukeboxType.INSTANCE);
    Stream.of("a", "b", "a", "c").forEach(it -> apply(with, JukeboxRef.Requests.play("c", it)));
    Stream.of("a", "b", "c").forEach(it -> apply(without, JukeboxRef.Requests.play("c", it)));

    assertThat(with.encode()).isNotNull().isEqualTo(without.encode());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anyHistoryEndsAsItDoesWhereEveryRejectionIsUndone(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LiveState unwoven = newState(CloakroomType.INSTANCE);
    apply(unwoven, CloakroomRef.Requests.open("c", 0));
    for (int i = 0; i < 5000; i++) {
      int peg = random.nextInt(12);
      Request update =
          switch (random.nextInt(5)) {
            case 0, 1 -> CloakroomRef.Requests.hang("c", peg, List.of("g" + random.nextInt(9)));
            case 2, 3 -> CloakroomRef.Requests.leave("c", peg);
            default ->
                CloakroomRef.Requests.changeAndReject("c", WAYS.get(random.nextInt(WAYS.size())));
          };
      assertThat(describe(apply(update))).isEqualTo(describe(apply(unwoven, update)));
      if (random.nextInt(20) == 0) {
        assertThat(live.encode()).isNotNull().isEqualTo(unwoven.encode());
      }
    }
  }

  @Test
  void anUnprovedQueryThatOnlyReadsIsKnownTo() {
    query(CloakroomRef.Requests.first("c"));

    assertThat(type.onlyReads(CloakroomType.FIRST.id())).isFalse();
    assertThat(type.lastRunWroteNothing()).isTrue();
  }

  @Test
  void noQueryOfALargeStateSeesTheChangeOfAnother() {
    apply(CloakroomRef.Requests.open("c", 100_000));

    Stream.concat(
            Stream.of(CloakroomRef.Requests.lend("c")),
            WAYS.stream().map(how -> CloakroomRef.Requests.changeAndShow("c", how)))
        .forEach(it -> assertThat(query(it)).isEqualTo(query(it)).isEqualTo(query(it)));
  }

  private ActorType<?> woven(Class<?> generated) throws ReflectiveOperationException {
    Object bare = loader.loadClass(generated.getName()).getField("INSTANCE").get(null);
    return new GuardedType<>((ActorType<?>) bare, 10_000);
  }

  private byte[] query(Request request) {
    var answer =
        (Answer.Confirmed) live.query(request.method().id(), request.arguments(), 0, () -> 0);
    return Objects.requireNonNull(answer.result());
  }

  private static Object describe(Answer answer) {
    return answer instanceof Answer.Confirmed it ? it.version() : answer;
  }

  private static LiveState newState(ActorType<?> type) {
    LiveState live =
        new LiveState(
            type,
            ActorId.of(type.id(), "c"),
            StoredState.NO_BYTES,
            0,
            () -> SchemaHistory.NONE,
            new Output(),
            new ActorFailures(() -> 0));
    live.keepEffects(0);
    return live;
  }

  private Answer apply(Request request) {
    return apply(live, request);
  }

  private static Answer apply(LiveState live, Request request) {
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
