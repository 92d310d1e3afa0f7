package dev.tern.bench.run;

import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Workload;
import dev.tern.core.port.Address;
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

/**
 * The servers of a run across machines, as a file lists them: one {@code REGION HOST:PORT} a line.
 */
public final class ServerList {
  private static final Pattern LINE = Pattern.compile("(\\S+)\\s+(\\S+):([0-9]{1,5})");
  private static final int LEAST_DIRECTORY_REPLICAS = 3;
  private static final int NODES_A_GROUP = 3;
  private static final Duration FOUNDING_LIMIT = Duration.ofMinutes(5);

  private final Workload workload;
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

  public ServerList(Workload workload, Path file) throws IOException {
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
      Path folder, String dataDir, Map<String, Object> settings, boolean defaults)
      throws IOException {
    Files.createDirectories(folder);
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
      config.putAll(
          defaults ? Tuning.untuned(settings) : Tuning.acrossMachines(workload, settings));
      Path file = folder.resolve(node.name() + ".toml");
      ConfigFile.write(file, config);
      lines.add(
          file + " " + node.address() + " " + zone(node) + (founds(node) ? "" : joinsLater(node)));
    }
    return lines;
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
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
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

  private static String ask(HttpClient http, Node node, String method, String path)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.host() + ":" + (node.port() + 1) + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(Duration.ofSeconds(2))
            .build();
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
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (Node node : in(workload.regions().get(region)).stream().filter(this::founds).toList()) {
        URI root = URI.create("http://" + node.host() + ":" + (node.port() + 1));
        HttpRequest request =
            HttpRequest.newBuilder(root.resolve("/v1/admin/node/evict"))
                .POST(HttpRequest.BodyPublishers.noBody())
                .timeout(Duration.ofSeconds(30))
                .build();
        HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
        // A node that is slow to answer says 503, and evicts all the same.
        if (response.statusCode() != 200 && response.statusCode() != 503) {
          throw new IOException(root + " would not evict its idle actors: " + response.body());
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
