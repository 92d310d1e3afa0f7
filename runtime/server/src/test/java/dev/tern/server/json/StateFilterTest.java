package dev.tern.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorType;
import dev.tern.core.schema.SchemaHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateFilterTest {
  private static ActorType<?> hero;

  @BeforeAll
  static void compile(@TempDir Path folder) throws IOException {
    hero =
        StateJsonTest.hero(
            folder,
            """
            long gold = 9007199254740993L;
            String guild = "ænts", code = "0900", motto = "=)", none;
            Map<String, Integer> items = Map.of("OIL", 2);
            boolean rich = true;
            java.math.BigDecimal credit = new java.math.BigDecimal("1000.00");
            Optional<java.math.BigInteger> debt = Optional.of(java.math.BigInteger.valueOf(9));
            List<java.time.Duration> laps = List.of(java.time.Duration.ofHours(10));
            java.time.OffsetDateTime seen = java.time.OffsetDateTime.parse("2027-01-01T01:00+09:00");
            java.time.Instant born = java.time.Instant.parse("2027-01-01T00:00:00.5Z");
            java.time.Period term = java.time.Period.ofDays(3);
            double luck = Double.NaN, reach = Double.NEGATIVE_INFINITY;
            float share = 0.1f;
            enum Tier { SILVER, GOLD }
            Tier tier = Tier.GOLD;
            sealed interface Prize { record Cash(java.math.BigDecimal sum) implements Prize {} }
            Prize prize = new Prize.Cash(java.math.BigDecimal.TEN);
            record Cell(int x) {}
            Map<Cell, java.math.BigDecimal> rents = Map.of(new Cell(1), java.math.BigDecimal.TEN);
            """);
  }

  @ParameterizedTest
  @CsvSource({
    "gold>9007199254740992, gold <= 9007199254740992",
    "guild=ænts, guild!=ænts",
    "none=null, guild=null",
    "motto= =), motto=)",
    "code<1, code=900",
    "items.OIL<10, items.WICK<10",
    "items.OIL!=null, items.WICK!=null",
    "gold>=0 & rich=true, gold>=0 & rich=false",
    "credit=1000, credit<999",
    "debt<10, debt>9.5",
    "laps.0>PT2H, laps.0<PT45M",
    "seen<2027-01-01T00:00:00Z, seen!=2026-12-31T16:00:00Z",
    "born>2027-01-01T00:00:00Z, born>2027-01-01 01:00+00",
    "term=P3D, term=P4D",
    "luck!=1, luck>1",
    "reach<-5, reach>-5",
    "share=0.1, share>0.1",
    "tier!=SILVER, tier!=GOLD",
    "prize.$type=Cash & prize.sum>9, prize.sum<9",
    "rents.0.1>9 & rents.0.0.x=1, rents.0.1<9"
  })
  void valuesCompareByTheirType(String met, String failed) {
    assertThat(lineWhere(met)).contains("\"ana\"");
    assertThat(lineWhere(failed)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "glod>1, no field",
    "gold>much, is a number",
    "laps.0>2 hours, is a duration",
    "rich=yes, true or false",
    "tier=gold, is one of",
    "term>P1D, no order",
    "tier>SILVER, no order",
    "items=1, several values",
    "gold, give a field",
    "gold==1, give a field"
  })
  void aConditionThatCouldNeverBeMetIsAnError(String condition, String message) {
    assertThatThrownBy(() -> lineWhere(condition))
        .isInstanceOf(Invalid.class)
        .hasMessageContaining(message);
  }

  private static String lineWhere(String conditions) {
    List<StateFilter> filters =
        Stream.of(conditions.split("&", -1))
            .map(it -> StateFilter.parse(StateFilter.parse(it).text()))
            .toList();
    SchemaHistory history = StateJsonTest.then(SchemaHistory.NONE, hero);
    return StateJsonTest.line(new StateJson(hero, history, true).where(filters), hero);
  }
}
