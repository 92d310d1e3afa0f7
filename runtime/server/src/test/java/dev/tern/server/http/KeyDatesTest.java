package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.server.Loopback;
import dev.tern.server.Loopback.Reply;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class KeyDatesTest {
  private static final long MINUTE_MS = 60_000;

  private final ScriptedNode node = new ScriptedNode();
  private final long startMs = System.currentTimeMillis();

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void aCallIsYoungForAsLongAsItsKeyLasts() throws Exception {
    append("k", Long.toString(startMs - 14 * MINUTE_MS));

    assertThat(node.calls.take().bornMs()).isBetween(startMs, System.currentTimeMillis());
  }

  @Test
  void andThenGrowsOld() throws Exception {
    append("k", Long.toString(startMs - 60 * MINUTE_MS));

    assertThat(node.calls.take().bornMs()).isEqualTo(startMs - 45 * MINUTE_MS);
  }

  @Test
  void aUuidIsTakenForADateOnlyIfThatIsAskedFor() throws Exception {
    String key = new UUID((startMs - 60 * MINUTE_MS) << 16 | 0x7000, Long.MIN_VALUE).toString();

    append(key, "uuid");
    Loopback.post(node.port, "/v1/actors/SingleLog/k/append", "[\"x\"]", "Idempotency-Key", key);

    assertThat(node.calls.take().bornMs()).isEqualTo(startMs - 45 * MINUTE_MS);
    assertThat(node.calls.take().bornMs()).isGreaterThanOrEqualTo(startMs);
  }

  @ParameterizedTest
  @CsvSource({
    "1800000000, in milliseconds",
    "-1800000000000, in milliseconds",
    "yesterday, in milliseconds",
    "uuid, not a UUIDv7",
    "9999999999999, /v1/time"
  })
  void aWrongDateIsInvalid(String date, String advice) throws Exception {
    Reply reply = append("k", date);

    assertThat(reply.outcome()).isEqualTo("400 invalid");
    assertThat(reply.text()).contains(advice);
    assertThat(node.calls).isEmpty();
  }

  @Test
  void soIsOneWithNoKey() throws Exception {
    Reply reply =
        Loopback.post(
            node.port, "/v1/actors/SingleLog/k/append", "[\"x\"]", KeyDates.HEADER, "" + startMs);

    assertThat(reply.text()).contains("needs an idempotency key");
  }

  /** As after a suspend, through which the request may have lain in its socket. */
  @Test
  void anUpdateWithNoDateIsRefusedOnceTheTimeHasLeapt() throws Exception {
    append("before", Long.toString(startMs));
    node.aheadMs = 40 * MINUTE_MS;

    Reply undated = Loopback.post(node.port, "/v1/actors/SingleLog/k/append", "[\"x\"]");
    append("dated", Long.toString(startMs));
    Loopback.post(node.port, "/v1/actors/SingleLog/k/entries", "[]");

    assertThat(undated.outcome()).isEqualTo("503 refused");
    assertThat(node.calls).hasSize(3);
  }

  @Test
  void theNodeTellsTheTime() throws Exception {
    assertThat(Loopback.get(node.port, "/v1/time").json().get("timeMs").asLong())
        .isBetween(startMs, System.currentTimeMillis());
  }

  private Reply append(String key, String date) throws Exception {
    return Loopback.post(
        node.port,
        "/v1/actors/SingleLog/k/append",
        "[\"x\"]",
        "Idempotency-Key",
        key,
        KeyDates.HEADER,
        date);
  }
}
