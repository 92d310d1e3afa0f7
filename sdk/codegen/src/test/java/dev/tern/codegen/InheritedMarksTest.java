package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class InheritedMarksTest {
  private static final String SURVIVES = "@Survives(Survives.Loss.REGION) ";

  @ParameterizedTest
  @CsvSource({"abstract class, extends", "interface, implements"})
  void aMarkOnASupertypeMarksEveryMethod(String kind, String relation) {
    for (var hero : heroes(SURVIVES + kind + " Base {}", relation)) {
      assertThat(hero.type().survivesRegionAsAWhole()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"abstract class, extends", "interface, implements"})
  void aMethodKeepsTheMarksOfTheOneThatItOverrides(String kind, String relation) {
    String base = kind + " Base { @Internal " + SURVIVES + "public abstract void buy(); }";
    for (var hero : heroes(base, relation)) {
      assertThat(hero.method("buy").survivesRegion()).isTrue();
      assertThat(hero.method("buy").isInternal()).isTrue();
      assertThat(hero.method("wave").survivesRegion()).isFalse();
      assertThat(hero.method("wave").isInternal()).isFalse();
    }
  }

  /** One whose supertype is compiled with it, and one whose supertype is a library's. */
  private static List<Compilation.Loaded<?>> heroes(String base, String relation) {
    String hero =
        "@Actor(Instances.SINGLE) class Hero %s Base { @Update public void buy() {} @Update void wave() {} }"
            .formatted(relation);
    return List.of(Compilation.of(base + hero).load(), Compilation.of(base).then(hero).load());
  }
}
