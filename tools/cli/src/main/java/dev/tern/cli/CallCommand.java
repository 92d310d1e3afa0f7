package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.tern.api.Identity;
import dev.tern.core.call.Role;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
    name = "call",
    description = "Call an actor and print its answer. Exits with 0 if confirmed or tentative.",
    sortOptions = false)
final class CallCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  static final class Where {
    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder.")
    @Nullable Path dir;

    @Option(
        names = "--url",
        paramLabel = "URL",
        description = "Any node's HTTP address. A token is taken from $TERN_TOKEN.")
    @Nullable URI url;

    static Where of(@Nullable Path dir, @Nullable URI url) {
      Where where = new Where();
      where.dir = dir;
      where.url = url;
      return where;
    }
  }

  @ArgGroup(multiplicity = "1")
  Where where;

  @Option(names = "--region", description = "Call from this region (default: the first).")
  @Nullable String region;

  @Option(names = "--everywhere", description = "Call from every region in turn.")
  boolean everywhere;

  @Option(names = "--tentative", description = "Do not wait for an update to be confirmed.")
  boolean tentative;

  @Option(names = "--view", description = "tentative (default), confirmed or latest.")
  String view = "tentative";

  @Option(names = "--idempotency-key", paramLabel = "K", description = "Makes a repeat harmless.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--as",
      paramLabel = "SUBJECT",
      description = "On a secured local cluster, call as this player (default: as a service).")
  @Nullable String subject;

  @Mixin AuthorityOption authority;

  @Parameters(index = "0", paramLabel = "TYPE/KEY/METHOD", description = "As in Player/ana/spend.")
  String target;

  @Parameters(
      index = "1..*",
      paramLabel = "ARGUMENT",
      description = "JSON values. What is not JSON is taken as a string.")
  List<String> arguments = new ArrayList<>();

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    boolean succeeded = true;
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    // From the environment, because others on the machine can read a command's arguments.
    String token = System.getenv("TERN_TOKEN");
    if (where.dir != null
        && LocalCluster.open(where.dir).credentials() instanceof Credentials local) {
      client.sslContext(local.trust());
      token =
          subject == null
              ? local.token("tern", Role.SERVICE)
              : local.token(Identity.of(subject), Duration.ofMinutes(1));
    }
    if (authority.pem != null) {
      client.sslContext(Credentials.trusting(authority.pem));
    }
    try (HttpClient http = client.build()) {
      for (var entrance : entrances().entrySet()) {
        HttpResponse<String> response = send(http, entrance.getValue(), token);
        String label = everywhere ? "%-10s ".formatted(entrance.getKey()) : "";
        command.commandLine().getOut().println(label + response.body().strip());
        succeeded &= response.statusCode() / 100 == 2;
      }
    }
    return succeeded ? 0 : 1;
  }

  /** A node's address for each region that is to make the call. */
  private Map<String, URI> entrances() {
    if (where.dir == null) {
      if (everywhere || region != null) {
        throw new ParameterException(command.commandLine(), "A URL names one region; use --dir.");
      }
      return Map.of("", where.url);
    }
    LocalCluster cluster = LocalCluster.open(where.dir);
    Map<String, URI> entrances = new LinkedHashMap<>();
    List<String> all = cluster.regions();
    for (String name : everywhere ? all : List.of(region == null ? all.getFirst() : region)) {
      LocalNode node =
          cluster.nodes(name).stream()
              .filter(it -> it.state() == NodeState.RUNNING)
              .findFirst()
              .orElseThrow(() -> new LocalClusterException("No node runs in " + name + "."));
      entrances.put(name, node.http());
    }
    return entrances;
  }

  private HttpResponse<String> send(HttpClient http, URI node, @Nullable String token)
      throws InterruptedException {
    String body = arguments.stream().map(CallCommand::json).collect(joining(",", "[", "]"));
    var request =
        HttpRequest.newBuilder(node.resolve(path()))
            .timeout(PATIENCE)
            .POST(HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    if (idempotencyKey != null) {
      // The JDK's client would trim blanks, and send a question mark for any other character.
      if (!idempotencyKey.matches("[!-~]([ -~]*[!-~])?")) {
        throw new ParameterException(
            command.commandLine(),
            "Give an idempotency key in printable ASCII, with no blank at an end.");
      }
      request.header("Idempotency-Key", idempotencyKey);
    }
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new LocalClusterException(node + " gave no answer (" + e + "). Is it up?", e);
    }
  }

  private String path() {
    int first = target.indexOf('/');
    int last = target.lastIndexOf('/');
    if (first == last) {
      throw new ParameterException(
          command.commandLine(), "Name a type, a key and a method, as in Player/ana/spend.");
    }
    return "/v1/actors/%s/%s/%s?wait=%s&view=%s"
        .formatted(
            escape(target.substring(0, first)),
            escape(target.substring(first + 1, last)),
            escape(target.substring(last + 1)),
            tentative ? "tentative" : "confirmed",
            escape(view));
  }

  static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static String json(String argument) {
    try {
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readValue(argument, Object.class);
      return argument;
    } catch (JsonProcessingException _) {
      return new TextNode(argument).toString();
    }
  }
}
