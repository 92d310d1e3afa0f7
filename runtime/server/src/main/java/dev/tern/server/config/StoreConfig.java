package dev.tern.server.config;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.config.StoreSettings.WritePath;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [store]} table. {@link StoreSettings} says what each value means. With a {@code
 * seedName}, the seeds are what that last gave.
 */
public record StoreConfig(
    List<Node> founders,
    List<Address> seeds,
    int groups,
    List<Address> directory,
    int rejoins,
    long memoryBytes,
    long replaceAfterMs,
    long snapshotLogBytes,
    WritePath writePath,
    int batchGapUs,
    ScrubSettings scrub,
    @Nullable String postgresUrl,
    boolean postgresNeedsStandby,
    StoreSettings.Stated stated,
    @Nullable SeedName seedName) {

  static StoreConfig read(SettingsReader settings, Address self) {
    String region = self.region();
    String name = settings.required("name", ValueParsers::name);
    Node alone = new Node(name, settings.get("zone", name, ValueParsers::name), self);
    List<Node> founders =
        settings.list("store.founders", List.of(alone), it -> founder(it, region));
    if (founders.isEmpty()
        || founders.stream().map(Node::address).distinct().count() < founders.size()
        || founders.stream().map(Node::name).distinct().count() < founders.size()) {
      throw new BadConfig(
          "store.founders must list at least one node, each with its own name and address");
    }
    List<Address> firstThree = founders.stream().limit(3).map(Node::address).toList();
    List<Address> directory =
        settings.list("store.directory", firstThree, it -> ValueParsers.address(it, region));
    if (directory.isEmpty()) {
      throw new BadConfig("store.directory is empty; list the directory's first members");
    }
    int thirdOfHeapMib = Math.clamp((Runtime.getRuntime().maxMemory() / 3) >> 20, 128, 768);
    int memoryMib = settings.number("store.memory_mib", thirdOfHeapMib, 32, 1 << 24);
    // Each snapshot forces a fold, and larger folds are merged less. See journal/bytes-at-home.md.
    int snapshotLogMib = Math.clamp(memoryMib / 3, 256, 512);
    SeedName seedName =
        settings.optional("store.seeds", it -> it) instanceof String
            ? settings.required("store.seeds", it -> SeedName.parse(region, (String) it))
            : null;
    return new StoreConfig(
        founders,
        seedName != null
            ? List.of()
            : settings.list("store.seeds", List.of(), seed -> ValueParsers.addressIn(region, seed)),
        settings.number("store.groups", 1, 1, Limits.SHARDS),
        directory,
        settings.number("store.rejoins", 0, 0, Integer.MAX_VALUE),
        (long) memoryMib << 20,
        settings.number("store.replace_after_s", 300, 1, 31_536_000) * 1000L,
        (long) settings.number("store.snapshot_log_mib", snapshotLogMib, 1, 1 << 20) << 20,
        // "direct" spares a restart the replay of up to a snapshot's worth of log; that gain was
        // not measured. Off, since it served 57,000 to 74,000 calls a CPU-second against 87,000 to
        // 112,000. Turn it on only if restarts must be short and CPU is plentiful. See
        // journal/store.md and journal/collector.md.
        settings.get(
            "store.write_path",
            WritePath.FOLDED,
            it -> ValueParsers.choice(it, WritePath.values())),
        settings.number("store.batch_gap_us", 2000, 0, 20_000),
        new ScrubSettings(
            settings.number("store.scrub_interval_s", 3600, 1, 31_536_000) * 1000L,
            (long) settings.number("store.scrub_mib_per_s", 8, 1, 10_000) << 20),
        postgresUrl(settings),
        settings.flag("store.postgres_needs_standby", true),
        new StoreSettings.Stated(settings.has("store.founders"), settings.has("store.groups")),
        seedName);
  }

  private static @Nullable String postgresUrl(SettingsReader settings) {
    // Keeps the shards in a database that the studio already runs. It gains no speed, and is off
    // since it needs that server, took about 1.5 times the CPU of three Raft replicas, and had a
    // longer tail. Set it when founding a region whose data must be in PostgreSQL. See
    // journal/postgres.md.
    String url = settings.optional("store.postgres_url", ValueParsers::text);
    // Checked here, because a parser's complaint would repeat the value.
    if (url != null && url.toLowerCase(Locale.ROOT).contains("password=")) {
      throw new BadConfig(
          "store.postgres_url holds a password; put it in ~/.pgpass or $PGPASSFILE");
    }
    return url;
  }

  private static Node founder(Object value, String region) {
    if (value instanceof Map<?, ?> fields
        && fields.keySet().equals(Set.of("name", "zone", "address"))) {
      return new Node(
          ValueParsers.name(fields.get("name")),
          ValueParsers.name(fields.get("zone")),
          ValueParsers.addressIn(region, fields.get("address")));
    }
    throw new IllegalArgumentException(
        "expected entries such as { name = \"virginia-1\", zone = \"a\", address ="
            + " \"10.0.0.1:7100\" }");
  }

  /** Every store node of the region that this node knows of. */
  public List<Address> nodes() {
    return Stream.concat(founders.stream().map(Node::address), seeds.stream())
        .map(address -> address.withEndpoint(StoreSettings.ENDPOINT))
        .distinct()
        .toList();
  }

  StoreConfig withSeeds(List<Address> found) {
    return new StoreConfig(
        founders,
        found,
        groups,
        directory,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrub,
        postgresUrl,
        postgresNeedsStandby,
        stated,
        seedName);
  }

  /** What each guest store on this node may take beside {@link #memoryBytes}. */
  public long guestMemoryBytes() {
    return Math.max(32 << 20, memoryBytes / 2);
  }

  /** Those of a guest store on this node, which finds the directory through this region. */
  public StoreConfig ofGuest(List<Node> itsFounders, List<Address> itsSeeds, int itsGroups) {
    return new StoreConfig(
        itsFounders,
        itsSeeds,
        itsGroups,
        nodes(),
        0,
        guestMemoryBytes(),
        replaceAfterMs,
        snapshotLogBytes,
        WritePath.FOLDED,
        batchGapUs,
        scrub,
        null,
        postgresNeedsStandby,
        StoreSettings.Stated.ALL,
        null);
  }

  public StoreSettings settingsOf(Node self) {
    return StoreSettings.defaults(self, founders, groups, directory, memoryBytes)
        .stating(stated)
        .withSeeds(seeds)
        .withRejoins(rejoins)
        .withReplaceAfterMs(replaceAfterMs)
        .withSnapshotLogBytes(snapshotLogBytes)
        .withWritePath(writePath)
        .withBatchGapUs(batchGapUs)
        .withScrub(scrub);
  }
}
