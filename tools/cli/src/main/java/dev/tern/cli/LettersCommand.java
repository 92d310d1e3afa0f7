package dev.tern.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.core.call.Role;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.NodeState;
import dev.tern.server.json.JsonCalls;
import dev.tern.server.sight.DeadLetterScan;
import dev.tern.server.sight.StatusJson;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "letters",
    description =
        "List, retry or drop the letters and reminders that failed and had no fallback. Exits with 3 if some could not be reached, or were passed over.",
    sortOptions = false)
final class LettersCommand implements Callable<Integer> {
  private static final String PATH = "/v1/admin/letters";
  static final int INCOMPLETE = 3;

  @Parameters(index = "0", paramLabel = "ACTION", description = "list, retry or drop.")
  String action = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TYPE/KEY",
      description = "Only the letters that this actor sent.")
  @Nullable String sender;

  @Option(names = "--number", description = "Only the sender's letter of this number.")
  @Nullable Long number;

  @Option(names = "--all", description = "Retry or drop the letters of every sender.")
  boolean all;

  @Option(
      names = "--accept-repeats",
      description = "With retry --all, also send those that may have had a turn before a restore.")
  boolean acceptRepeats;

  @ArgGroup(multiplicity = "1")
  CallCommand.Where where;

  @Mixin AuthorityOption authority;

  @Spec CommandSpec command;

  private final Set<String> unheard = new TreeSet<>();
  private long letters;
  private long passedOver;

  @Override
  public Integer call() throws InterruptedException {
    if (!Set.of("list", "retry", "drop").contains(action)) {
      throw new ParameterException(command.commandLine(), "Say list, retry or drop.");
    }
    if (sender == null
        ? number != null || !(all || action.equals("list"))
        : all || !sender.contains("/")) {
      throw new ParameterException(
          command.commandLine(), "Name one sender as TYPE/KEY, or say --all without --number.");
    }
    NodeHttp http = adminOf(where, authority);
    if (sender != null) {
      visit(http, sender);
    } else {
      visitAll(http);
    }
    String done = action.equals("list") ? "kept" : action.equals("drop") ? "dropped" : "sent again";
    say("Dead letters " + done + ": " + letters);
    unheard.forEach(it -> say("There may be more, so ask again. No answer from " + it));
    if (passedOver > 0) {
      say(
          "Passed over, since they may have had their turn before a restore: %d. Look at each receiver, then name the sender, or say --accept-repeats."
              .formatted(passedOver));
    }
    return unheard.isEmpty() && passedOver == 0 ? 0 : INCOMPLETE;
  }

  private void visitAll(NodeHttp http) throws InterruptedException {
    String after = "";
    while (true) {
      byte[] body = ask(http, "GET", PATH + "?after=" + escape(after));
      DeadLetterScan.Page page = StatusJson.read(body, DeadLetterScan.Page.class);
      unheard.addAll(page.unheard());
      if (page.senders().isEmpty()) {
        return;
      }
      for (DeadLetterScan.Holder holder : page.senders()) {
        after = holder.sender();
        try {
          visit(http, after);
        } catch (LocalClusterException e) {
          unheard.add(after + ": " + e.getMessage());
        }
      }
    }
  }

  /** An order names the numbers that were seen, so it never touches a letter that fails later. */
  private void visit(NodeHttp http, String from) throws InterruptedException {
    String[] name = from.split("/", 2);
    String path = PATH + "/" + escape(name[0]) + "/" + escape(name[1]);
    long first = number == null ? 0 : number;
    long last = number == null ? Long.MAX_VALUE : number;
    long seen = -1;
    Map<Long, Long> runs = new TreeMap<>();
    JsonNode page;
    do {
      page = JsonCalls.parse(ask(http, "GET", path + range(Math.max(first, seen + 1), last)));
      for (JsonNode letter : page.path("letters")) {
        long before = seen;
        seen = letter.path("number").asLong();
        if (action.equals("list")) {
          show(from, letter);
        } else if (mayPayTwice(letter)) {
          runs.put(first, before);
          first = seen + 1;
          passedOver++;
        }
      }
    } while (page.path("matched").asInt() > page.path("letters").size());
    if (!action.equals("list")) {
      runs.put(first, seen);
      for (Map.Entry<Long, Long> run : runs.entrySet()) {
        order(http, path, run.getKey(), run.getValue());
      }
    }
  }

  private boolean mayPayTwice(JsonNode letter) {
    return all
        && !acceptRepeats
        && action.equals("retry")
        && letter.path("cause").asText().equals("restored");
  }

  private void order(NodeHttp http, String path, long first, long last)
      throws InterruptedException {
    if (first <= last) {
      byte[] report = ask(http, "POST", path + "/" + action + range(first, last));
      letters += JsonCalls.parse(report).path("matched").asInt();
    }
  }

  private void show(String from, JsonNode letter) {
    letters++;
    say(
        printable(
            "%s #%s  %s  %s/%s %s  (%s)"
                .formatted(
                    from,
                    letter.path("number").asText(),
                    letter.path("failed").asText(),
                    letter.path("to").asText(),
                    letter.path("method").asText(),
                    letter.path("arguments"),
                    letter.path("reason").asText())));
  }

  static NodeHttp adminOf(CallCommand.Where where, AuthorityOption authority) {
    if (where.dir == null) {
      return authority.reach(Objects.requireNonNull(where.url));
    }
    LocalCluster cluster = LocalCluster.open(where.dir);
    URI node =
        cluster.nodes().stream()
            .filter(it -> it.state() == NodeState.RUNNING && cluster.isReady(it.name()))
            .findFirst()
            .orElseThrow(() -> new LocalClusterException("No node is ready. See 'tern status'."))
            .http();
    return NodeHttp.in(cluster, node, Role.ADMIN);
  }

  static byte[] ask(NodeHttp http, String method, String path) throws InterruptedException {
    try {
      HttpResponse<byte[]> response = http.send(method, path);
      if (response.statusCode() != 200) {
        throw http.refusal(response);
      }
      return response.body();
    } catch (IOException e) {
      throw new LocalClusterException(http.node() + " gave no answer (" + e + "). Is it up?", e);
    }
  }

  private static String range(long first, long last) {
    return "?first=" + first + "&last=" + last;
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  /** Players choose keys, and must not steer an operator's terminal. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private void say(String line) {
    command.commandLine().getOut().println(line);
  }
}
