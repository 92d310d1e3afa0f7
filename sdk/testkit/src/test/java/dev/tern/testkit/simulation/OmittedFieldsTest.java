package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.OmittedFields;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a task passes on of components that its caller left out. A state stands for an argument. */
final class OmittedFieldsTest {
  private static final String OLDER = "record Gem(int size) {}";
  private static final String NEWER =
      "record Gem(int size, long cut, String name, List<Long> marks, Long price) {}";

  @Test
  void unsetComponentsAreLeftOutAtAnyDepth() {
    assertThat(passedOn(newer("new Gem(3, 0, null, List.of(), null)")))
        .isEqualTo(written(type(OLDER, "new Gem(3)")));
  }

  @Test
  void whatWouldBeReadOtherwiseStays() {
    ActorType<?> set = newer("new Gem(3, 1, \"\", null, 0L)");

    assertThat(passedOn(set)).isEqualTo(written(set));
  }

  @ParameterizedTest
  @CsvSource({
    "List<Long>, List.of()",
    "Set<Long>, Set.of()",
    "'Map<Long, Long>', Map.of()",
    "Optional<Long>, Optional.empty()"
  })
  void whatMayBeNullIsUnsetIfItIsNullAndNotIfItIsEmpty(String type, String empty) {
    String record =
        "record Gem(int size, @org.jspecify.annotations.Nullable %s marks) {}".formatted(type);
    ActorType<?> set = type(record, "new Gem(3, " + empty + ")");

    assertThat(passedOn(type(record, "new Gem(3, null)")))
        .isEqualTo(written(type(OLDER, "new Gem(3)")));
    assertThat(passedOn(set)).isEqualTo(written(set));
  }

  private static byte[] passedOn(ActorType<?> newer) {
    List<Parameter> parameters = List.of(new Parameter("chest", newer.state()));
    Input older = new Input(written(type(OLDER, "new Gem(3)")));
    return requireNonNull(OmittedFields.of(parameters, older))
        .leftOutOf(parameters, written(newer));
  }

  private static ActorType<?> newer(String gem) {
    return type(NEWER, gem);
  }

  private static ActorType<?> type(String record, String gem) {
    return CompiledActors.type(
        "Chest",
        Instances.SINGLE,
        """
        %1$s
        Gem none;
        Gem one = %2$s;
        String label = "x";
        Optional<Map<String, List<Gem>>> many = Optional.of(Map.of("a", List.of(%2$s, %2$s)));
        @Update void keep() {}
        """
            .formatted(record, gem));
  }

  private static <A> byte[] written(ActorType<A> type) {
    Output out = new Output();
    type.writeState(type.create(), out);
    return out.toBytes();
  }
}
