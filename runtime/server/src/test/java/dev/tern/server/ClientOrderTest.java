package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.server.config.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A Java client is called from its own thread and from others, and has one order for them all. */
@Timeout(120)
class ClientOrderTest {
  @Test
  void anUpdateFromTheClientsOwnThreadStaysBehindAnEarlierOneFromAnother(@TempDir Path folder)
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
        CompletableFuture<Boolean> firstSubmitted = new CompletableFuture<>();
        CompletableFuture<CompletableFuture<Answer>> second = new CompletableFuture<>();
        client
            .loop()
            .execute(
                () -> {
                  firstSubmitted.join();
                  second.complete(append(client, "second"));
                });
        CompletableFuture<Answer> first = append(client, "first");
        firstSubmitted.complete(true);

        assertThat(List.of(first.join(), second.join().join()))
            .map(verdict -> ((Answer.Confirmed) verdict).version())
            .isSorted();
        assertThat(MultiLogRef.of(client, "log").entries().join())
            .containsExactly("first", "second");
      }
    }
  }

  private static CompletableFuture<Answer> append(TernClient client, String entry) {
    CompletableFuture<Answer> verdict = new CompletableFuture<>();
    client.call(
        MultiLogRef.Requests.append("log", entry),
        answer -> {
          if (!(answer instanceof Answer.Tentative)) {
            verdict.complete(answer);
          }
        });
    return verdict;
  }
}
