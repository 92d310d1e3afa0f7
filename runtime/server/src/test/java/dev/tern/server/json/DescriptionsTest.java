package dev.tern.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.Catalog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both descriptions give each type the form that {@link JsonCallsTest} shows it to have. */
class DescriptionsTest {
  private static final Catalog ECHO = new Catalog(List.of(EchoType.INSTANCE));

  @Test
  void inTypeScript() {
    assertThat(TypeScriptTypes.of(ECHO))
        .contains(
            "nothing(): null;",
            "bytes(value: string): string;",
            "longs(value: number[]): number[];",
            "maybe(value: string | null): string | null;",
            "gaps(value: (string | null)[])",
            "numbered(value: { [key: string]: (\"CUPS\" | \"COINS\")[] })",
            "paired(value: [number[], string][])",
            "  under: Card[];")
        .containsOnlyOnce("export interface Card {");
  }

  @Test
  void inOpenApi() throws IOException {
    JsonNode description = new ObjectMapper().readTree(OpenApi.of(ECHO));

    JsonNode card = description.at("/components/schemas/Card");
    assertThat(card.path("required")).hasToString("[\"rank\",\"suit\",\"note\",\"under\"]");
    assertThat(card.at("/properties/under/items/$ref").asText())
        .isEqualTo("#/components/schemas/Card");
    JsonNode repeat = description.path("paths").path("/v1/actors/Echo/{key}/repeat");
    assertThat(repeat.at("/post/requestBody").findValuesAsText("title"))
        .containsExactly("word", "times");
  }

  @Test
  void twoClassesWithOneNameAreToldApart() {
    StructNames names = new StructNames();

    assertThat(List.of("x", "y", "x"))
        .map(field -> Field.of("Spot", field, Shape.Primitive.INT))
        .map(field -> names.of(new Shape.Struct("Spot", () -> List.of(field))))
        .containsExactly("Spot", "Spot2", "Spot");
  }

  @Test
  void soAreTwoThatDifferOnlyFurtherDown() {
    StructNames names = new StructNames();
    List<Shape> stats =
        List.of(
            holding("Stats", Shape.Primitive.FLOAT),
            holding("Stats", Shape.Primitive.DOUBLE),
            new Shape.OrNull(holding("Stats", Shape.Primitive.FLOAT)),
            new Shape.EnumOf("Stats", List.of("A"), List.of("A"), List.of()),
            new Shape.EnumOf("Stats", List.of("B"), List.of("B"), List.of()),
            holding("Stats", Shape.Primitive.DOUBLE));

    assertThat(stats)
        .map(it -> names.of(holding("Profile", new Shape.ListOf(it, false))))
        .containsExactly("Profile", "Profile2", "Profile3", "Profile4", "Profile5", "Profile2");
  }

  private static Shape.Struct holding(String name, Shape content) {
    List<Field> fields = List.of(Field.of(name, "it", content));
    return new Shape.Struct(name, () -> fields);
  }
}
