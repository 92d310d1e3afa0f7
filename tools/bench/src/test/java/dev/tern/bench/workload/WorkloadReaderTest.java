package dev.tern.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.bench.Samples;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"players", "peak", "lobby", "ownership", "tour"})
  void readsTheShippedWorkloads(String name) {
    assertThat(Samples.shipped(name).name()).isEqualTo(name);
  }

  @Test
  void theTourHasEveryTypeOfFault() {
    assertThat(Samples.shipped("tour").faults())
        .extracting(Fault::type)
        .containsExactlyInAnyOrder(Fault.Type.values());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      seed = 15          | seed = 15~colour = 1           | colour: unknown field
      cpu_us = 2         | cpu_us = 2~gpu_us = 2          | ops[0].gpu_us: unknown field
      flap_s = 0         | flap_s = 0~offset_ms = 5       | faults[1].offset_ms: unknown field
      seed = 15          | seed = 15~regions = ["x"]      | regions: unknown field
      pick = "busiest"   | pick = "busiest"~to = ["west"] | faults[0].to: unknown field
      cpu_us = 2         | ~                              | ops[0].cpu_us: missing
      one_way = false    | ~                              | faults[1].one_way: missing
      type = "partition" | type = "meteor"                | type must be one of
      target = "own"     | target = "mine"                | is no target
      zones = 3          | zones = 2.5                    | topology.zones
      zones = 3          | zones = "3"                    | topology.zones
      schema = 1         | schema = 2                     | only version 1
      to = ["west"]      | to = ["mars"]                  | mars is not in topology.regions
      op = "payout"      | op = "match_end"               | goes round in a circle
      hot:streamer       | hot:final                      | ops.cheer.target: picks no player
      live = 1500        | live = 2500                    | kinds.player.live
      [70, 0]]           | [71, 0]]                       | symmetric
      factor = 3.0       | factor = 30.0                  | the mean cannot stay unchanged
      pick = "busiest"   | pick = "same"                  | no node was picked there before
      """)
  void saysWhatIsWrongAndWhere(String original, String mistake, String complaint) {
    String toml =
        Samples.smallToml().replaceFirst(Pattern.quote(original), mistake.replace('~', '\n'));

    assertThatThrownBy(() -> WorkloadReader.parse(toml))
        .isInstanceOf(BadWorkload.class)
        .hasMessageContaining(complaint);
  }

  @Test
  void countsRoundUpButNotOnBinaryDust() {
    assertThat(new Scale(0.07).count(100)).isEqualTo(7);
    assertThat(new Scale(0.001).count(1001)).isEqualTo(2);
  }
}
