package dev.tern.server.config;

import dev.tern.api.Settings;
import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.transport.RateLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a node is told, checked. {@code docs/configuration.md} explains each setting. */
public record NodeConfig(
    String cluster,
    String name,
    String region,
    String zone,
    Set<Role> roles,
    Path dataDir,
    int formerRegions,
    NetworkConfig network,
    HostConfig host,
    StoreConfig store,
    SightConfig sight,
    RateLimits limits,
    FenceConfig fence,
    StandbyConfig standby,
    Settings app,
    @Nullable SecurityConfig security) {

  /** What a node does. Every node also answers HTTP. */
  public enum Role {
    /** Runs actors. */
    HOST,
    /** Keeps replicas. */
    STORE
  }

  /** Checks settings named as in the file, such as {@code network.port}, and adds the defaults. */
  public static NodeConfig of(Map<String, ?> settings) {
    return of(settings, Path.of("").toAbsolutePath());
  }

  /** Relative paths start at {@code base}. */
  static NodeConfig of(Map<?, ?> values, Path base) {
    SettingsReader settings = new SettingsReader(values);
    String name = settings.required("name", ValueParsers::name);
    String region = settings.required("region", ValueParsers::name);
    String zone = settings.get("zone", name, ValueParsers::name);
    List<Role> roles =
        settings.list(
            "roles", List.of(Role.values()), role -> ValueParsers.choice(role, Role.values()));
    String cluster = settings.get("cluster", "tern", ValueParsers::name);
    SecurityConfig security = SecurityConfig.read(settings, cluster, base);
    NetworkConfig network = NetworkConfig.read(settings, region, security != null);
    Address self = new Address(region, network.host(), network.port(), 0);
    StoreConfig store = StoreConfig.read(settings, self);
    NodeConfig config =
        new NodeConfig(
            cluster,
            name,
            region,
            zone,
            Set.copyOf(roles),
            settings.required("data_dir", path -> base.resolve(ValueParsers.text(path))),
            settings.number("former_regions", 0, 0, 10_000),
            network,
            HostConfig.read(settings, base),
            store,
            SightConfig.read(settings),
            readLimits(settings),
            FenceConfig.read(settings, base),
            StandbyConfig.read(settings, store),
            Settings.of(settings.table("app")),
            security);
    settings.rejectUnknown();
    config.checkRoles();
    return config;
  }

  private static RateLimits readLimits(SettingsReader settings) {
    return new RateLimits(
        settings.number("limits.subject_calls", 60, 1, 10_000_000),
        settings.number("limits.stranger_requests", 20, 1, 10_000_000),
        settings.number("limits.stranger_connections", 10, 1, 10_000_000),
        settings.list("limits.proxies", List.of(), it -> RateLimits.range(ValueParsers.text(it))));
  }

  private void checkRoles() {
    if (roles.isEmpty()) {
      throw new BadConfig("roles is empty; give the node \"host\", \"store\" or both");
    }
    for (var founder : store.founders()) {
      boolean atOwnAddress = founder.address().withEndpoint(0).equals(address());
      if (atOwnAddress != founder.name().equals(name)) {
        throw new BadConfig(
            "store.founders has %s at %s:%d, but this node is %s at %s:%d; make them agree"
                .formatted(
                    founder.name(),
                    founder.address().host(),
                    founder.address().port(),
                    name,
                    network.host(),
                    network.port()));
      }
      if (atOwnAddress && !is(Role.STORE) && !joinsBySeeds()) {
        throw new BadConfig("store.founders lists this node, so its roles must include \"store\"");
      }
    }
  }

  private boolean joinsBySeeds() {
    return !store.stated().founders() && (store.seedName() != null || !store.seeds().isEmpty());
  }

  /** With these as {@code store.seeds}. */
  public NodeConfig withStoreSeeds(List<Address> found) {
    return new NodeConfig(
        cluster,
        name,
        region,
        zone,
        roles,
        dataDir,
        formerRegions,
        network,
        host,
        store.withSeeds(found),
        sight,
        limits,
        fence,
        standby,
        app,
        security);
  }

  /** The name of a promoted region's node, on the machine of another. */
  public static String guestName(String region, String holder) {
    return region + "-at-" + holder;
  }

  public boolean is(Role role) {
    return roles.contains(role);
  }

  /** Where others reach this node's first loop. */
  public Address address() {
    return new Address(region, network.host(), network.port(), 0);
  }

  /** The hosts to ask first: {@code network.seeds}, or else the store's founders or its seeds. */
  public List<Address> seeds() {
    if (!network.seeds().isEmpty()) {
      return network.seeds();
    }
    return (joinsBySeeds()
            ? store.seeds().stream()
            : store.founders().stream().map(StoreSettings.Node::address))
        .map(it -> it.withEndpoint(0))
        .toList();
  }
}
