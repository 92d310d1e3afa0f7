package dev.tern.testkit.cookbook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Ranking;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.testkit.junit.SimulatedTern;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Currency;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The examples of docs/cookbook.md are the classes of this package, and they work. */
final class CookbookTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia", "sydney"),
          3,
          1,
          List.of(
              BackpackType.INSTANCE,
              StashType.INSTANCE,
              CollectorType.INSTANCE,
              LeaderboardType.INSTANCE));

  @AfterEach
  void close() {
    tern.close();
  }

  @Test
  void thePageShowsTheseClasses() throws IOException {
    Matcher examples =
        Pattern.compile("```java\n(.*?class (\\w+).*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../../docs/cookbook.md")));

    assertThat(examples.results())
        .isNotEmpty()
        .allSatisfy(
            it ->
                assertThat(
                        Path.of("src/test/java/dev/tern/testkit/cookbook", it.group(2) + ".java"))
                    .content()
                    .endsWith(it.group(1)));
  }

  @Test
  void itemsComeBackAsTheirKinds() {
    BackpackRef ana = BackpackRef.of(tern.in("virginia"), "ana");
    var axe = new Backpack.Weapon("axe", new BigDecimal("19.90"));
    var potion = new Backpack.Potion(5, LocalDate.of(2027, 3, 1));
    ana.equip(axe).join();
    ana.equip(potion).join();

    powerCut();

    assertThat(ana.in(Backpack.Slot.HAND).join()).contains(axe);
    assertThat(ana.in(Backpack.Slot.BELT).join()).contains(potion);
  }

  @Test
  void aLibrarysClassesAreKept() {
    StashRef ana = StashRef.of(tern.in("virginia"), "ana");
    ana.add(7, 3).join();
    ana.payIn(Currency.getInstance("JPY")).join();

    powerCut();

    assertThat(ana.add(7, 1).join()).isEqualTo(4);
    assertThat(ana.payIn(Currency.getInstance("USD")).join()).hasToString("JPY");
  }

  @Test
  void aCardIsSoldOnceAndOnlyAsOffered() {
    CollectorRef ana = CollectorRef.of(tern.in("virginia"), "ana");
    CollectorRef bo = CollectorRef.of(tern.in("sydney"), "bo");
    bo.offer("pawn", 30).join();

    assertThatThrownBy(() -> ana.buy("bo", "pawn", 1).join()).hasMessageContaining("not for sale");
    assertThatThrownBy(() -> ana.pay("queen", 0).join()).hasMessageContaining("@Internal");
    ana.buy("bo", "pawn", 30).join();
    powerCut();
    assertThatThrownBy(() -> ana.buy("bo", "pawn", 30).join()).hasCauseInstanceOf(Rejected.class);

    assertThat(ana.show().join()).isEqualTo("70 [pawn, pawn]");
    assertThat(bo.show().join()).isEqualTo("130 []");
  }

  @Test
  void aLeaderboardRanksOverAllItsParts() {
    Tern near = tern.in("virginia");
    for (int i = 0; i < 20; i++) {
      tern.await(Leaderboard.submit(near, "spring", "p" + i, 10L * i));
    }

    powerCut();

    assertThat(tern.await(Leaderboard.submit(near, "spring", "p15", 0))).isEqualTo(5);
    assertThat(tern.await(Leaderboard.submit(near, "spring", "p0", 185))).isEqualTo(2);
    assertThat(tern.await(Leaderboard.top(near, "spring", 3)))
        .map(Ranking.Entry::name)
        .containsExactly("p19", "p0", "p18");
    assertThat(LeaderboardType.INSTANCE.onlyReads(LeaderboardType.BEST.id())).isTrue();
    assertThat(LeaderboardType.INSTANCE.alwaysReadsBack()).isTrue();
  }

  @Test
  void aStoredLevelBecomesATier() {
    Output stored = new Output();
    Sizes.write(1, stored);
    Field.of("Duelist", "level", Shape.Primitive.INT).writeHeader(stored);
    stored.writeInt(12);

    assertThat(DuelistType.INSTANCE.readState(new Input(stored.toBytes())).show())
        .isEqualTo("silver-12");
  }

  private void powerCut() {
    tern.crash("virginia");
    tern.restart("virginia");
  }
}
