package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class JdkTypesTest {
  @ParameterizedTest
  @CsvSource({"Collection, a List or a Set", "Queue, as a Deque", "PriorityQueue, TreeSet"})
  void aFieldThatCouldComeBackAsAnotherKindIsToldItsReplacement(String type, String advice) {
    assertThat(Compilation.ofHero(type + "<String> mail; @Update void touch() {}").complaints())
        .singleElement()
        .asString()
        .contains(advice);
  }
}
