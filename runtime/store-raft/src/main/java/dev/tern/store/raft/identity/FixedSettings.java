package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What may never change in the life of a region's store, because actors or replicas would then be
 * looked for in the wrong place.
 *
 * @param inDatabase whether the shards are in PostgreSQL, and not in the region's replicas
 */
public record FixedSettings(
    String region, int shards, int groups, boolean inDatabase, List<Node> founders) {
  static FixedSettings of(StoreSettings settings, ShardDatabase database) {
    return new FixedSettings(
        settings.self().address().region(),
        Limits.SHARDS,
        settings.groups(),
        database.holdsShards(),
        settings.founders());
  }

  /**
   * How these settings differ from the ones that count, and what to do about it.
   *
   * @param whose who has the ones that count, as in "this region's store"
   */
  Optional<String> differenceFrom(FixedSettings right, String whose) {
    if (!region.equals(right.region)) {
      return Optional.of(
          "region is \"%s\", but %s is in \"%s\"; correct region, or store.founders and store.seeds"
              .formatted(region, whose, right.region));
    }
    if (shards != right.shards) {
      return Optional.of(
          "this build of Tern has %d shards, but %s has %d; run a build that has as many"
              .formatted(shards, whose, right.shards));
    }
    if (groups != right.groups) {
      return Optional.of(
          "store.groups is %d, but %s has %d, which can never change; set it to %d"
              .formatted(groups, whose, right.groups, right.groups));
    }
    if (inDatabase != right.inDatabase) {
      return Optional.of(
          "%s keeps its shards in %s, which can never change; %s store.postgres_url"
              .formatted(
                  whose,
                  right.inDatabase ? "PostgreSQL" : "its own replicas",
                  right.inDatabase ? "set" : "remove"));
    }
    if (!Set.copyOf(founders).equals(Set.copyOf(right.founders))) {
      return Optional.of(
          "store.founders is %s, but %s has %s, which can never change; set it to that, and name later nodes in store.seeds"
              .formatted(listed(founders), whose, listed(right.founders)));
    }
    return Optional.empty();
  }

  private static List<String> listed(List<Node> nodes) {
    return nodes.stream()
        .map(
            it ->
                "{ name = \"%s\", zone = \"%s\", address = \"%s:%d\" }"
                    .formatted(it.name(), it.zone(), it.address().host(), it.address().port()))
        .toList();
  }

  static FixedSettings read(Input in) {
    return new FixedSettings(
        in.readString(),
        in.readVarInt(),
        in.readVarInt(),
        in.readBoolean(),
        in.readList(node -> new Node(node.readString(), node.readString(), Address.read(node))));
  }

  void write(Output out) {
    out.writeString(region).writeVarLong(shards).writeVarLong(groups).writeBoolean(inDatabase);
    out.writeList(
        founders,
        (node, to) -> node.address().write(to.writeString(node.name()).writeString(node.zone())));
  }
}
