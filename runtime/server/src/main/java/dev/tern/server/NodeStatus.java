package dev.tern.server;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.ClientContract;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.identity.DiskIdentity;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.StoreIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of {@code GET /v1/status}. The names here are the names in the JSON. */
record NodeStatus(
    String cluster,
    String node,
    String zone,
    @Nullable Ids ids,
    List<NodeConfig.Role> roles,
    List<String> actorTypes,
    ClientContract clientContract,
    boolean ready,
    List<String> waitingFor,
    List<String> warnings,
    String regionName,
    Region region,
    Map<String, ReplicaHealth> replicas) {

  /** Which founding of the cluster and of the region's store this node's disk belongs to. */
  record Ids(String cluster, String store, String disk) {
    static @Nullable Ids of(IdentityAgent identity) {
      if (!(identity.known().getNow(null) instanceof DiskIdentity disk
          && disk.store() instanceof StoreIdentity store)) {
        return null;
      }
      return new Ids(hex(store.cluster().id()), hex(store.id()), hex(disk.id()));
    }

    private static String hex(long id) {
      return "%016x".formatted(id);
    }
  }

  /** The region as this node sees it. A node that hosts nothing knows only the topology. */
  record Region(
      int id,
      Topology topology,
      @Nullable Address coordinator,
      List<MembershipStatus.Host> hosts,
      List<MembershipStatus.Link> links,
      int shards,
      int emptiedShards) {

    static Region of(MembershipStatus view) {
      return new Region(
          view.region(),
          view.topology(),
          view.coordinator(),
          view.hosts(),
          view.links(),
          Limits.SHARDS,
          view.emptiedShards());
    }

    static Region of(Routes routes) {
      return new Region(
          routes.region(), routes.topology(), null, List.of(), List.of(), Limits.SHARDS, 0);
    }
  }

  /** Loaded on first use, which keeps it out of a node's start. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper()
            .registerModule(
                new SimpleModule()
                    .addSerializer(Address.class, ToStringSerializer.instance)
                    .addSerializer(ClientContract.class, new ContractAsBytes())
                    .addSerializer(SchemaHistory.class, new HistoryAsBytes()));
  }

  /** In base64, for {@code tern check} to read. */
  private static final class HistoryAsBytes extends JsonSerializer<SchemaHistory> {
    @Override
    public void serialize(SchemaHistory history, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      Output out = new Output();
      history.withoutSecret().write(out);
      json.writeBinary(out.toBytes());
    }
  }

  /** Likewise. */
  private static final class ContractAsBytes extends JsonSerializer<ClientContract> {
    @Override
    public void serialize(ClientContract contract, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeBinary(contract.toBytes());
    }
  }

  static NodeStatus of(
      NodeConfig config,
      Catalog catalog,
      IdentityAgent identity,
      Region region,
      List<String> waitingFor,
      List<String> warnings,
      Map<String, ReplicaHealth> replicas) {
    return new NodeStatus(
        config.cluster(),
        config.name(),
        config.zone(),
        Ids.of(identity),
        config.roles().stream().sorted().toList(),
        catalog.types().stream().map(ActorType::name).toList(),
        ClientContract.of(catalog.types()),
        waitingFor.isEmpty(),
        waitingFor,
        warnings,
        config.region(),
        region,
        replicas);
  }

  byte[] toJson() {
    try {
      return Json.MAPPER.writeValueAsBytes(this);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
