package dev.tern.parts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import dev.tern.api.Services;
import dev.tern.api.Tern;
import dev.tern.testkit.junit.SimulatedTern;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NameFoldingTest {
  /** The keys that release 73e3d2378 gave to "Weiß" and to "WEIẞ". */
  private static final String USUAL_KEY = "nickname.45fc051ec2a3484388c1d1a86d887ba4";

  private static final String RARE_KEY = "nickname.5281e4cf0e28cc0e53f462049491eb8d";

  @Test
  void everyLetterIsOneNameInEachCaseAndForm() {
    List<String> split = new ArrayList<>();
    for (int point = 0; point <= Character.MAX_CODE_POINT; point++) {
      if (Character.isUpperCase(point)
          || Character.isLowerCase(point)
          || Character.isTitleCase(point)) {
        String name = "a" + Character.toString(point) + "b";
        if (spellingsOf(name).map(it -> UniqueName.keyOf("n", it)).distinct().count() > 1) {
          split.add(Integer.toHexString(point));
        }
      }
    }
    assertThat(split).isEmpty();
  }

  @Test
  void aStoredNameKeepsItsOwner() {
    try (SimulatedTern cluster =
        new SimulatedTern(List.of("west"), 1, 1, List.of(UniqueNameType.INSTANCE), Services.NONE)) {
      Tern tern = cluster.in("west");
      assertThat(UniqueName.keyOf("nickname", "Weiß")).isEqualTo(USUAL_KEY);
      UniqueNameRef.of(tern, RARE_KEY).claim("ana").join();

      for (String name : List.of("WEIẞ", "WEIẞ", "Weiß", "Grün")) {
        UniqueName.carryOver(tern, "nickname", name).join();
      }

      assertThat(UniqueName.of(tern, "nickname", "WEIẞ").owner().join()).contains("ana");
      assertThatThrownBy(UniqueName.of(tern, "nickname", "Weiß").claim("bo")::join)
          .hasCauseInstanceOf(Rejected.class);
    }
  }

  private static Stream<String> spellingsOf(String name) {
    return Stream.of(Normalizer.Form.values())
        .map(form -> Normalizer.normalize(name, form))
        .flatMap(it -> Stream.of(it, it.toUpperCase(Locale.ROOT), it.toLowerCase(Locale.ROOT)));
  }
}
