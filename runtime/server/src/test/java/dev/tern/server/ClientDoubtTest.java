package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.client.TernClient;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.server.config.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Java client does not say "refused" of an update that may have been applied. */
@Timeout(120)
class ClientDoubtTest {
  private static final Request APPEND = MultiLogRef.Requests.append("log", "a");

  @Test
  void aQuestionThatIsRefusedLeavesItsUpdateInDoubt(@TempDir Path folder)
      throws InterruptedException {
    int port = Loopback.freePort();
    String address = "127.0.0.1:" + port;
    Map<String, Object> settings =
        Map.ofEntries(
            Map.entry("name", "n"),
            Map.entry("region", "east"),
            Map.entry("data_dir", folder.toString()),
            Map.entry("network.port", port),
            Map.entry("network.http_port", Loopback.freePort()),
            Map.entry(
                "store.founders", List.of(Map.of("name", "n", "zone", "n", "address", address))));
    try (TernNode node = TernNode.start(NodeConfig.of(settings))) {
      node.init(Duration.ofSeconds(60));
      node.awaitReady(Duration.ofSeconds(60));
      try (TernClient client = TernClient.connect(address)) {
        MultiLogRef.of(client, "log").entries().join();
        BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
        client
            .loop()
            .execute(
                () -> {
                  client.call(APPEND.withIdempotencyKey("sent"), answers::add);
                  client.caller().close();
                });
        assertThat(answers.take()).isInstanceOf(Answer.InDoubt.class);

        client.call(APPEND.withIdempotencyKey("sent"), answers::add);
        assertThat(answers.take()).isInstanceOf(Answer.InDoubt.class);
        client.inquire(receiptOf("sent"), answers::add);
        assertThat(answers.take()).isInstanceOf(Answer.InDoubt.class);
        client.call(APPEND.withIdempotencyKey("sent by another"), answers::add);
        assertThat(answers.take()).isInstanceOf(Answer.InDoubt.class);
        client.call(MultiLogRef.Requests.entries("log").withIdempotencyKey("sent"), answers::add);
        assertThat(answers.take()).isInstanceOf(Answer.Refused.class);
        client.call(APPEND, answers::add);
        assertThat(answers.take()).isInstanceOf(Answer.Refused.class);
      }
    }
  }

  private static String receiptOf(String key) {
    ActorId log = ActorId.of(APPEND.method().type().id(), APPEND.key());
    return new UpdateReceipt(1, log, APPEND.method().id(), CallId.named(key), 0).token();
  }
}
