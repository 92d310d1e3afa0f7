package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.server.json.EchoType;
import dev.tern.server.json.JsonCalls;
import org.junit.jupiter.api.Test;

class AnswerJsonTest {
  /** A follower of events would repeat it for ever if it were in doubt. */
  @Test
  void aQueryWhoseResultCanHaveNoJsonFormIsInvalid() {
    assertThat(new String(tallyOfNull(EchoType.INSTANCE).body(), UTF_8))
        .contains("\"invalid\"", "@Nullable");
  }

  @SuppressWarnings("NullAway") // The query takes no context.
  private static <A> Response tallyOfNull(ActorType<A> type) {
    ActorMethod tally =
        type.methods().stream().filter(it -> it.name().equals("tally")).findFirst().orElseThrow();
    Input arguments = new Input(JsonCalls.arguments(tally, "[\"a\", null]".getBytes(UTF_8)));
    Output result = new Output();
    type.invoke(type.create(), tally.id(), arguments, null, result);
    return AnswerJson.of(tally, new Answer.Confirmed(1, result.toBytes()));
  }
}
