package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;

/**
 * An enum or class in an actor's state comes from another jar, and that jar alone is replaced by a
 * binary-compatible one. Tern may refuse to load the pair, but must not misread or drop data.
 */
class NewerLibraryTest {
  private static final String HERO =
      """
      @Actor(Instances.SINGLE) class Hero {
        Item item;
        Purse purse = new Purse();
        @Update void loot() { item = Item.SWORD; purse.loot(); }
        @Query String item() { return item.name(); }
        @Query long worth() { return purse.worth(); }
      }
      """;
  private static final String ITEM = "enum Item { STICK, SWORD }";
  private static final String PURSE =
      "class Purse { long gold; void loot() { gold++; } long worth() { return gold; } }";

  @Test
  void aStoredConstantKeepsItsMeaning() throws IOException {
    Compilation.Loaded<?> before = Compilation.of(HERO + ITEM + PURSE).load();
    byte[] saved = before.update(before.initialState(), "loot", new Output());

    Compilation mixed = withNewer("Item", "enum Item { SWORD, STICK }");

    if (loads(mixed)) {
      assertThat(mixed.load().query(saved, "item")).isEqualTo("SWORD");
    }
  }

  @Test
  void aNewFieldIsSaved() throws IOException {
    Compilation mixed =
        withNewer(
            "Purse",
            "class Purse { long gold; long gems; void loot() { gems += 10; }"
                + " long worth() { return gold + gems; } }");

    if (loads(mixed)) {
      Compilation.Loaded<?> hero = mixed.load();
      byte[] saved = hero.update(hero.initialState(), "loot", new Output());
      assertThat(hero.query(saved, "worth")).isEqualTo(10L);
    }
  }

  @Test
  void aLibraryThatStoresTheSameIsAccepted() throws IOException {
    String cached = PURSE.replace("long gold;", "static int made; transient long sum; long gold;");

    assertThat(loads(withNewer("Purse", cached))).isTrue();
  }

  /** A client has the actors' jar for its references, and none of the server's libraries. */
  @Test
  void aTypeLoadsWithoutTheClassesOfFieldsThatAreNotStored() throws IOException {
    Compilation game =
        Compilation.of(
            "class Ledger {} @Actor(Instances.SINGLE) class Hero { transient Ledger ledger; long gold; }");
    Files.delete(game.classes().resolve("game/Ledger.class"));

    assertThat(loads(game)).isTrue();
  }

  private static Compilation withNewer(String name, String source) throws IOException {
    Compilation game = Compilation.of(HERO + ITEM + PURSE);
    Path file = Path.of("game", name + ".class");
    Files.copy(
        Compilation.of(source).classes().resolve(file),
        game.classes().resolve(file),
        StandardCopyOption.REPLACE_EXISTING);
    return game;
  }

  private static boolean loads(Compilation build) {
    try {
      build.load().initialState();
      return true;
    } catch (LinkageError | java.util.ServiceConfigurationError _) {
      return false;
    }
  }
}
