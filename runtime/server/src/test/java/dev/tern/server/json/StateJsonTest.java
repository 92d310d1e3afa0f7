package dev.tern.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.server.AppScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateJsonTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @RenamedFrom("a") int b; | @RenamedFrom("a") int b; int[] gems = {5}, same = gems; | {"b":0,"gems":[5],"same":[5]}
          record R(int x, List<R> under) {} R r; | record R(int x, List<R> under, int y) {} R r = new R(1, List.of(new R(2, null, 3)), 4); | {"r":{"x":1,"y":4,"under":[{"x":2,"y":3,"under":null}]}}
          float f; | double f = 0.1f; | {"f":0.10000000149011612}
          List<Integer> n; | List<Long> n = List.of(1L << 40); | {"n":[1099511627776]}
          enum E { @RenamedFrom("A") B } List<E> e; | enum E { @RenamedFrom("A") B, C } List<E> e = List.of(E.values()); | {"e":["B","C"]}
          sealed interface I { record A() implements I {} } I i; | sealed interface I { record A() implements I {} record B(int n) implements I {} } I i = new I.B(1); | {"i":{"$type":"B","n":1}}
          int level; | long xp = 7; @MigratedFrom("level") static long xp(int level) { return level; } | {"xp":7}
          """)
  void anOldNodeShowsAllThatALaterBuildStoredOrNothing(String first, String later, String shown)
      throws IOException {
    ActorType<?> old = hero(first);
    ActorType<?> next = hero(later);
    SchemaHistory before = then(SchemaHistory.NONE, old);

    assertThat(line(new StateJson(old, then(before, next), true), next))
        .isEqualTo(line(new StateJson(next, then(before, next), true), next))
        .contains("\"state\":" + shown);
    assertThatThrownBy(() -> line(new StateJson(old, before, true), next))
        .isInstanceOf(Refused.class);
  }

  @Test
  void whatOnlyTheLaterBuildCanShowIsLeftToIt() throws IOException {
    ActorType<?> old = hero("");
    ActorType<?> next =
        hero(
            "Map<@org.jspecify.annotations.Nullable String, Long> m = Collections.singletonMap(null, 1L);");
    StateJson json = new StateJson(old, then(then(SchemaHistory.NONE, old), next), true);

    assertThatThrownBy(() -> line(json, next)).isInstanceOf(Refused.class);
  }

  @Test
  void aBackupIsShownWithWhatALaterJarMigrates() throws IOException {
    ActorType<?> old = hero("int level = 4;");
    ActorType<?> next =
        hero("long xp; @MigratedFrom(\"level\") static long xp(int level) { return level; }");

    assertThat(
            line(
                StateJson.ofBackup(
                    next, Schema.of(List.of(next)), then(SchemaHistory.NONE, old), true),
                old))
        .contains("{\"xp\":4}");
  }

  @Test
  void andWholeByABuildThatTheClusterWentBackTo() throws IOException {
    ActorType<?> old = hero("int gold;");
    ActorType<?> next = hero("int gold, gems = 3;");
    SchemaHistory both = then(then(SchemaHistory.NONE, old), next);

    assertThat(line(StateJson.ofBackup(old, Schema.of(List.of(old)), both, true), next))
        .contains("{\"gems\":3,\"gold\":0}");
  }

  static <A> String line(StateJson json, ActorType<A> saving) {
    Output state = new Output();
    saving.writeState(saving.create(), state);
    ActorRow row = ActorRow.of(ActorId.of(saving.id(), "ana"), 1, false, state.toBytes());
    return new String(json.lines(List.of(row)), UTF_8);
  }

  static SchemaHistory then(SchemaHistory history, ActorType<?> type) {
    return history.with(Schema.of(List.of(type))).withValuesOf(List.of(type));
  }

  private ActorType<?> hero(String members) throws IOException {
    return hero(folder, members);
  }

  static ActorType<?> hero(Path folder, String members) throws IOException {
    Path classes = Files.createTempDirectory(folder, "");
    Path source =
        Files.writeString(
            folder.resolve("Hero.java"),
            "package built; import dev.tern.api.*; import java.util.*; @Actor(Instances.SINGLE) public class Hero { %s }"
                .formatted(members));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:full", "-d", classes.toString(), source.toString()))
        .isZero();
    return requireNonNull(AppScanner.loadOnly(List.of(classes)).type("Hero"));
  }
}
