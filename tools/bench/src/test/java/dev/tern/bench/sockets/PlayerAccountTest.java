package dev.tern.bench.sockets;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.bench.sockets.PlayerAccount.Reply;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlayerAccountTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void aNodeThatRemembersKeysIsRightAndOneThatForgetsThemIsCaught() throws IOException {
    assertThat(wrongAnswersOfANodeThatKeepsKeys(true)).isZero();
    assertThat(wrongAnswersOfANodeThatKeepsKeys(false)).isPositive();
  }

  private static int wrongAnswersOfANodeThatKeepsKeys(boolean keeps) throws IOException {
    PlayerAccount account = new PlayerAccount("ana");
    SplittableRandom random = new SplittableRandom(1);
    Map<String, Long> applied = new HashMap<>();
    long gold = 100;
    long version = 0;
    int wrong = 0;
    for (int i = 0; i < 2000; i++) {
      account.beginAny(random);
      JsonNode call = JSON.readTree(account.message());
      if (call.has("idempotencyKey")
          && (applied.put(call.path("idempotencyKey").asText(), version) == null || !keeps)) {
        gold += call.path("args").path(0).asLong();
        version++;
      }
      Map<String, Object> answer =
          Map.of("id", call.path("id"), "status", "confirmed", "result", gold, "version", version);
      wrong += account.judge(JSON.valueToTree(answer)) == Reply.RIGHT ? 0 : 1;
    }
    return wrong;
  }
}
