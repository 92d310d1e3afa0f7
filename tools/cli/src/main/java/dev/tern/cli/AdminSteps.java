package dev.tern.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Repeats an operator's request to some nodes until each is done, and tells of their progress. */
record AdminSteps(String path, Duration limit, Consumer<String> say) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);

  private record Step(boolean done, String progress) {}

  /** The nodes are asked by turns, since one may be waiting for another. */
  void follow(List<NodeHttp> nodes) throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<NodeHttp, String> unfinished = new LinkedHashMap<>();
    nodes.forEach(node -> unfinished.put(node, ""));
    while (true) {
      for (NodeHttp node : List.copyOf(unfinished.keySet())) {
        Step step = ask(node);
        if (!step.progress().equals(unfinished.put(node, step.progress()))) {
          say.accept(node.node() + ": " + step.progress());
        }
        if (step.done()) {
          unfinished.remove(node);
        }
      }
      if (unfinished.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > limit.toNanos()) {
        throw new LocalClusterException(
            "Not done after %d s. See to what it waits for, and run the command again."
                .formatted(limit.toSeconds()));
      }
      Thread.sleep(BETWEEN_ROUNDS);
    }
  }

  private Step ask(NodeHttp node) throws InterruptedException {
    try {
      HttpResponse<byte[]> response = node.send("POST", path);
      if (response.statusCode() >= 500) {
        return new Step(false, "it is busy");
      }
      if (response.statusCode() != 200) {
        throw node.refusal(response);
      }
      JsonNode answer = JSON.readTree(response.body());
      return new Step(answer.path("done").asBoolean(), answer.path("progress").asText());
    } catch (IOException e) {
      return new Step(false, "no answer (" + e + ")");
    }
  }
}
