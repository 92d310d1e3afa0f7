package dev.tern.local;

import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The shape of a local cluster. Make one with {@link #builder()}.
 *
 * @param rttMs round trips in the order of {@code regions}; pairs left out follow {@link Geography}
 * @param jitterMs a uniform extra on each round trip
 * @param mbitS the cap of each direction of each link
 * @param zones nodes are dealt to this many zones in turn
 * @param basePort the first HTTP port; a cluster takes 100 ports from here for each 48 nodes
 * @param apps the jars whose actors are hosted; if none, all on the class path of whoever starts it
 * @param settings more keys for each node's configuration file
 * @param faultShim whether nodes run under the shim that disk, clock and isolation faults need
 * @param attached whether the processes stay in the session of whoever starts them. Linux shares
 *     the processors by session, so only then does one node's compiler yield to another's calls.
 * @param secured whether nodes use TLS and ask for tokens
 */
public record ClusterSpec(
    List<RegionSpec> regions,
    List<List<Double>> rttMs,
    double jitterMs,
    double lossPct,
    double mbitS,
    int zones,
    int basePort,
    List<Path> apps,
    List<String> jvmOptions,
    Map<String, Object> settings,
    boolean faultShim,
    SyncDelay syncDelay,
    boolean attached,
    boolean secured) {

  public static final int DEFAULT_BASE_PORT = 7101;

  public ClusterSpec {
    regions = List.copyOf(regions);
    require(
        regions.stream().anyMatch(region -> !region.absentAtStart()),
        "at least one region at the start");
    require(
        regions.stream().map(RegionSpec::name).distinct().count() == regions.size(),
        "regions with different names");
    int size = rttMs.size();
    require(rttMs.stream().allMatch(row -> row.size() == size), "a square matrix of round trips");
    require(jitterMs >= 0 && mbitS > 0, "a jitter of 0 or more and a bandwidth above 0");
    require(lossPct >= 0 && lossPct <= 100, "a loss of 0 to 100 percent");
    require(zones >= 1, "at least one zone");
    require(
        basePort >= 1024 && basePort <= Ports.HIGHEST_BASE_PORT, "a base port from 1024 to 65000");
    require(
        faultShim || syncDelay.equals(SyncDelay.NONE), "the fault shim in order to delay syncs");
  }

  private static void require(boolean holds, String what) {
    if (!holds) {
      throw new LocalClusterException("A local cluster needs " + what + ".");
    }
  }

  public static Builder builder() {
    return new Builder();
  }

  /** A base port with 100 free ports from it, all below those that the system hands out. */
  public static int freeBasePort() {
    return Ports.freeBlock();
  }

  /** The jar, or the folder of classes, that an actor's class was loaded from. */
  public static Path appOf(Class<?> actor) {
    return Path.of(
        URI.create(actor.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  /** The round trip between two regions, whether or not this spec lists them. */
  public double rttMs(String a, String b) {
    List<String> names = regions.stream().map(RegionSpec::name).limit(rttMs.size()).toList();
    boolean listed = names.contains(a) && names.contains(b);
    return listed ? rttMs.get(names.indexOf(a)).get(names.indexOf(b)) : Geography.rttMs(a, b);
  }

  String clusterName() {
    return settings.getOrDefault("cluster", "tern").toString();
  }

  /** The region as listed, or else one of the first region's size. */
  RegionSpec region(String name) {
    Optional<RegionSpec> listed =
        regions.stream().filter(region -> region.name().equals(name)).findFirst();
    return listed.orElseGet(() -> regions.getFirst().newcomer(name));
  }

  /** The same cluster, hosting other jars. */
  public ClusterSpec withApps(List<Path> others) {
    return new ClusterSpec(
        regions,
        rttMs,
        jitterMs,
        lossPct,
        mbitS,
        zones,
        basePort,
        others,
        jvmOptions,
        settings,
        faultShim,
        syncDelay,
        attached,
        secured);
  }

  /** Starts from good long-distance links, three zones and no shim. */
  public static final class Builder {
    private final List<RegionSpec> regions = new ArrayList<>();
    private List<List<Double>> rttMs = List.of();
    private double jitterMs = 3;
    private double lossPct = 0.01;
    private double mbitS = 2500;
    private int zones = 3;
    private int basePort = DEFAULT_BASE_PORT;
    private List<Path> apps = List.of();
    private List<String> jvmOptions = List.of();
    private Map<String, Object> settings = Map.of();
    // Allows faults of power, disk, clock and isolation, for about 3 µs a synced write. Off, since
    // it needs Linux and gcc. Turn it on for those faults. See journal/local-cluster.md.
    private boolean faultShim;
    private SyncDelay syncDelay = SyncDelay.NONE;
    // Lets one node's compiler yield to another's calls; that gain alone was not measured. Off, so
    // that a cluster outlives the terminal that started it. Turn it on for measurements. See
    // journal/failover.md.
    private boolean attached;
    // Brings TLS and tokens. Off, since each call then needs a token, and it costs 18% of the calls
    // a CPU-second. Turn it on to test or measure security. See journal/security.md.
    private boolean secured;

    private Builder() {}

    public Builder region(RegionSpec region) {
      regions.add(region);
      return this;
    }

    /** Adds {@code count} regions of one size, named by {@link Geography}. */
    public Builder regions(int count, int nodes, int loops, int heapMib) {
      for (int i = 0; i < count; i++) {
        region(new RegionSpec(Geography.name(i), nodes, loops, heapMib, false));
      }
      return this;
    }

    public Builder rttMs(double[][] matrix) {
      rttMs = Arrays.stream(matrix).map(row -> Arrays.stream(row).boxed().toList()).toList();
      return this;
    }

    public Builder jitterMs(double jitterMs) {
      this.jitterMs = jitterMs;
      return this;
    }

    public Builder lossPct(double lossPct) {
      this.lossPct = lossPct;
      return this;
    }

    public Builder mbitS(double mbitS) {
      this.mbitS = mbitS;
      return this;
    }

    public Builder zones(int zones) {
      this.zones = zones;
      return this;
    }

    public Builder basePort(int basePort) {
      this.basePort = basePort;
      return this;
    }

    public Builder apps(List<Path> apps) {
      this.apps = apps;
      return this;
    }

    public Builder jvmOptions(List<String> jvmOptions) {
      this.jvmOptions = jvmOptions;
      return this;
    }

    public Builder settings(Map<String, Object> settings) {
      this.settings = settings;
      return this;
    }

    public Builder faultShim(boolean faultShim) {
      this.faultShim = faultShim;
      return this;
    }

    public Builder syncDelay(SyncDelay syncDelay) {
      this.syncDelay = syncDelay;
      return this;
    }

    public Builder attached(boolean attached) {
      this.attached = attached;
      return this;
    }

    public Builder secured(boolean secured) {
      this.secured = secured;
      return this;
    }

    public ClusterSpec build() {
      return new ClusterSpec(
          regions,
          rttMs,
          jitterMs,
          lossPct,
          mbitS,
          zones,
          basePort,
          apps,
          jvmOptions,
          settings,
          faultShim,
          syncDelay,
          attached,
          secured);
    }
  }
}
