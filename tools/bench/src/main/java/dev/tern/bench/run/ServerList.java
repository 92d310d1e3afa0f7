package dev.tern.bench.run;

import dev.tern.bench.players.PlayerEntry;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.world.WorkloadModel;
import dev.tern.core.call.Role;
import dev.tern.core.port.Address;
import dev.tern.local.Credentials;
import dev.tern.server.config.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The servers of a run across machines, as a file lists them: one {@code REGION HOST:PORT} a line.
 */
public final class ServerList {
  private static final Pattern LINE = Pattern.compile("(\\S+)\\s+(\\S+):([0-9]{1,5})");
  private static final int LEAST_DIRECTORY_REPLICAS = 3;
  private static final String CLUSTER = "tern";
  private static final int NODES_A_GROUP = 3;
  private static final Duration FOUNDING_LIMIT = Duration.ofMinutes(5);

  /** A node's settings name it from their own folder, so the two are copied together. */
  private static final String SECURITY = "security";

  private final Workload workload;
  private final Path configurations;
  private final List<Node> nodes = new ArrayList<>();

  /** A server, the {@code index}th of its region. */
  private record Node(String region, int index, String host, int port) {
    String name() {
      return region + "-" + (index + 1);
    }

    String address() {
      return host + ":" + port;
    }
  }

  /** {@code configurations} is the folder that {@link #configure} fills. */
  public ServerList(Workload workload, Path file, Path configurations) throws IOException {
    this.configurations = configurations;
    this.workload = workload;
    for (String line : Files.readAllLines(file)) {
      Matcher node = LINE.matcher(line.strip());
      if (node.matches() && workload.region(node.group(1)) >= 0) {
        nodes.add(
            new Node(
                node.group(1),
                in(node.group(1)).size(),
                node.group(2),
                Integer.parseInt(node.group(3))));
      } else if (!line.isBlank() && !line.startsWith("#")) {
        throw new BadWorkload(
            file
                + ": \""
                + line
                + "\" is not REGION HOST:PORT, with a region of "
                + workload.regions());
      }
    }
    for (String region : workload.regions()) {
      if (in(region).size() < workload.topology().zones()) {
        throw new BadWorkload(
            file
                + ": give "
                + region
                + " a node for each of its "
                + workload.topology().zones()
                + " zones");
      }
    }
  }

  /** Writes each node's configuration into the folder, and returns a line about each. */
  public List<String> configure(
      Scale scale, String dataDir, Map<String, Object> askedFor, boolean defaults)
      throws IOException {
    Files.createDirectories(configurations);
    Map<String, Object> settings =
        defaults ? Tuning.untuned(askedFor) : Tuning.acrossMachines(workload, askedFor);
    if (workload.sockets() != null) {
      settings =
          PlayerSetup.settings(
              new WorkloadModel(workload, scale), it -> seeds(it).size(), "0.0.0.0/0", settings);
    }
    List<String> lines = new ArrayList<>();
    for (Node node : nodes) {
      List<Node> neighbours = in(node.region());
      Map<String, Object> config = new TreeMap<>();
      config.put("name", node.name());
      config.put("region", node.region());
      config.put("zone", zone(node));
      config.put("data_dir", dataDir + "/" + node.name());
      config.put("network.host", node.host());
      config.put("network.port", node.port());
      config.put("network.http_port", node.port() + 1);
      config.put(
          "store.founders",
          neighbours.stream()
              .map(it -> Map.of("name", it.name(), "zone", zone(it), "address", it.address()))
              .toList());
      config.put("store.groups", Math.max(1, neighbours.size() / NODES_A_GROUP));
      config.put(
          "store.directory",
          directory().stream().map(it -> it.region() + "/" + it.address()).toList());
      if (workload.sockets() != null) {
        config.putAll(certify(node));
      }
      config.putAll(settings);
      Path file = configurations.resolve(node.name() + ".toml");
      ConfigFile.write(file, config);
      lines.add(
          file + " " + node.address() + " " + zone(node) + (founds(node) ? "" : joinsLater(node)));
    }
    return lines;
  }

  private Map<String, String> certify(Node node) {
    Map<String, String> settings = new TreeMap<>();
    Path folder = configurations.toAbsolutePath();
    new Credentials(folder.resolve(SECURITY), CLUSTER)
        .issue(node.name(), List.of(node.host()))
        .forEach((key, file) -> settings.put(key, folder.relativize(file).toString()));
    return settings;
  }

  /** Null unless the sessions are real players, whose cluster is secured. */
  @Nullable Credentials credentials() {
    if (workload.sockets() == null) {
      return null;
    }
    Credentials credentials = new Credentials(configurations.resolve(SECURITY), CLUSTER);
    if (!Files.exists(credentials.authority())) {
      throw new BadWorkload(
          "there is no "
              + credentials.authority()
              + "; copy the folder that 'configure' wrote to this machine, and name it with --conf");
    }
    return credentials;
  }

  List<PlayerEntry.WebPort> webPorts(String region) {
    return seeds(workload.region(region)).stream()
        .map(it -> new PlayerEntry.WebPort(it, it.port() + 1))
        .toList();
  }

  private HttpClient newHttpClient() {
    HttpClient.Builder http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    return (credentials() instanceof Credentials it ? http.sslContext(it.trust()) : http).build();
  }

  private HttpRequest request(Node node, String method, String path, Duration limit) {
    Credentials credentials = credentials();
    String root = (credentials == null ? "http://" : "https://") + node.host();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(root + ":" + (node.port() + 1) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(limit);
    if (credentials != null) {
      request.header("Authorization", "Bearer " + credentials.token("bench", Role.ADMIN));
    }
    return request.build();
  }

  private static String joinsLater(Node node) {
    return " (start it only when its region joins" + (node.index() == 0 ? ", with --init)" : ")");
  }

  /**
   * Founds the regions that are there at the start, and waits until the given ones serve. Every
   * generator may do so at once. One that reaches only its own regions leaves the rest to the
   * others.
   */
  void found(List<Integer> own) throws IOException, InterruptedException {
    List<Node> firsts = nodes.stream().filter(it -> it.index() == 0 && founds(it)).toList();
    List<Node> awaited =
        nodes.stream()
            .filter(it -> founds(it) && own.contains(workload.region(it.region())))
            .toList();
    long startNanos = System.nanoTime();
    try (HttpClient http = newHttpClient()) {
      for (Node node : awaited) {
        for (String says = ask(http, node, "GET", "/readyz");
            !says.startsWith("ready");
            says = ask(http, node, "GET", "/readyz")) {
          if (System.nanoTime() - startNanos > FOUNDING_LIMIT.toNanos()) {
            throw new IOException(node.name() + " does not serve: " + says);
          }
          for (Node first : firsts) {
            var _ = ask(http, first, "POST", "/v1/admin/init");
          }
          Thread.sleep(250);
        }
      }
    }
  }

  private String ask(HttpClient http, Node node, String method, String path)
      throws InterruptedException {
    HttpRequest request = request(node, method, path, Duration.ofSeconds(2));
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    } catch (IOException e) {
      return e.toString();
    }
  }

  List<Address> seeds(int region) {
    return in(workload.regions().get(region)).stream()
        .map(it -> new Address(it.region(), it.host(), it.port(), 0))
        .toList();
  }

  /** Has a region's nodes drop their idle actors from memory. */
  void evictIdle(int region) throws IOException, InterruptedException {
    try (HttpClient http = newHttpClient()) {
      for (Node node : in(workload.regions().get(region)).stream().filter(this::founds).toList()) {
        HttpRequest request = request(node, "POST", "/v1/admin/node/evict", Duration.ofSeconds(30));
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        // A node that is slow to answer says 503, and evicts all the same.
        if (response.statusCode() != 200 && response.statusCode() != 503) {
          throw new IOException(
              node.name() + " would not evict its idle actors: " + response.body());
        }
      }
    }
  }

  /**
   * The last node of each founding region, and more of them if those are too few. The first already
   * coordinates the region and leads a group.
   */
  private List<Node> directory() {
    long regions = workload.regions().size() - (long) workload.topology().absentAtStart().size();
    return nodes.stream()
        .filter(this::founds)
        .sorted(Comparator.comparingInt(it -> in(it.region()).size() - it.index()))
        .limit(Math.max(regions, LEAST_DIRECTORY_REPLICAS))
        .toList();
  }

  private boolean founds(Node node) {
    return !workload.topology().absentAtStart().contains(node.region());
  }

  private String zone(Node node) {
    return "zone-" + (node.index() % workload.topology().zones() + 1);
  }

  private List<Node> in(String region) {
    return nodes.stream().filter(it -> it.region().equals(region)).toList();
  }
}
