package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateRequestsTest {
  @Test
  void aStateWithALongKeyIsRead() {
    String key = "k".repeat(60_000);

    assertThat(StateRequests.json(("{\"" + key + "\":1}").getBytes(UTF_8)).has(key)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<html>", "{\"status\":"})
  void whatCannotBeReadIsNoSuccess(String body) {
    assertThatThrownBy(() -> StateRequests.json(body.getBytes(UTF_8)))
        .hasMessageContaining("cannot be read");
  }
}
