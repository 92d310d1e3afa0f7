package dev.tern.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.spi.Input;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.ClientContract;
import dev.tern.core.schema.DroppedInCalls;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.UpgradeCheck;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Judges a build as a node would, without starting one. */
public final class BuildCheck {
  private final Topology topology;
  private final SchemaHistory history;

  /** Those of the builds that run, for which clients may have been made. */
  private final List<ClientContract> contracts;

  private BuildCheck(Topology topology, List<ClientContract> contracts) {
    this.contracts = contracts;
    this.topology = topology;
    this.history = topology.schemas();
  }

  /** As in a cluster that has only ever run these jars. */
  public static BuildCheck after(List<Path> apps) {
    return new BuildCheck(
        new Topology(1, List.of(), SchemaHistory.NONE.with(AppScanner.schemaOf(apps))),
        List.of(AppScanner.contractOf(apps)));
  }

  /** By the newest that any of these nodes knows. Each is the body of {@code GET /v1/status}. */
  public static BuildCheck byStatus(List<byte[]> statuses) {
    Topology newest = Topology.EMPTY;
    List<ClientContract> contracts = new ArrayList<>();
    try {
      for (byte[] status : statuses) {
        JsonNode node = new ObjectMapper().readTree(status);
        if (node.path("clientContract").binaryValue() instanceof byte[] contract) {
          contracts.add(new ClientContract(contract));
        }
        JsonNode topology = node.path("region").path("topology");
        if (topology.path("version").asLong() > newest.version()) {
          newest = outlineOf(topology);
        }
      }
    } catch (IOException e) {
      throw new BadConfig("A node's status cannot be read (" + e + "). Is it a node of Tern?", e);
    }
    if (newest.version() == 0) {
      throw new BadConfig(
          "No node has said what was deployed before, so the build cannot be checked. Try again once the cluster serves.");
    }
    return new BuildCheck(newest, contracts);
  }

  private static Topology outlineOf(JsonNode topology) throws IOException {
    List<Topology.Region> regions = new ArrayList<>();
    for (JsonNode it : topology.path("regions")) {
      var standing = Topology.Standing.valueOf(it.required("standing").asText());
      regions.add(
          new Topology.Region(
              it.path("id").asInt(), it.path("name").asText(), standing, 0, List.of()));
    }
    byte[] schemas = topology.required("schemas").binaryValue();
    return new Topology(
        topology.path("version").asLong(), regions, SchemaHistory.read(new Input(schemas)));
  }

  /** Why a node would wait and not serve with these jars, or nothing. */
  public String obstacleTo(List<Path> apps) {
    return topology.obstacleToDrop(AppScanner.schemaOf(apps));
  }

  /** By type, the old fields that these jars drop, and that no actor must have any more. */
  public Map<String, Set<String>> migrationsEndedBy(List<Path> apps) {
    return history.latest().migrationsEndedBy(AppScanner.schemaOf(apps));
  }

  /** By type, what these jars may drop only if no actor holds it. */
  public Map<String, Set<String>> dropsToCount(List<Path> apps) {
    return history.dropsToCount(AppScanner.schemaOf(apps));
  }

  /** Says what the clients of the running builds could no longer call or read. */
  public List<String> clientsBrokenBy(List<Path> apps) {
    ClientContract next = AppScanner.contractOf(apps);
    return contracts.stream()
        .flatMap(it -> it.brokenBy(next).stream())
        .distinct()
        .map(it -> "The build breaks old clients that " + it + ".")
        .toList();
  }

  /** The tasks of the latest build that these jars lack. */
  public List<String> tasksRemovedBy(List<Path> apps) {
    return history.latest().tasksRemovedBy(AppScanner.schemaOf(apps));
  }

  /**
   * Whether these very jars have run before. No stored call holds up going back, which is
   * temporary. New code that stores what an earlier build did is no such step.
   */
  public boolean goesBackTo(List<Path> apps) {
    return history.includes(AppScanner.schemaOf(apps), BuildDigest.of(apps));
  }

  /** The types whose actors may hold a letter or a reminder for a method that these jars lack. */
  public List<String> typesThatMayCallWhatLacksIn(List<Path> apps) {
    Schema build = AppScanner.schemaOf(apps);
    return new DroppedInCalls(history.latest(), build).lacksMethods()
        ? history.latest().typeNames().stream().filter(build.typeNames()::contains).toList()
        : List.of();
  }

  /**
   * Returns what these jars drop, and what would lie unused if they go back to an earlier build.
   *
   * @throws BadConfig if they would lose or strand data, or lack a class
   */
  public List<String> requireFit(List<Path> apps) {
    Schema build = AppScanner.schemaOf(apps);
    String objection = history.objection(build);
    if (!objection.isEmpty()) {
      throw new BadConfig(objection);
    }
    String toTypes = UpgradeCheck.objectionToTypes(history, build, true);
    if (!toTypes.isEmpty()) {
      throw new BadConfig(toTypes);
    }
    AppScanner.requireComplete(apps);
    List<String> untried =
        history.includes(build) ? List.of() : AppScanner.tryAddedValues(apps, history.with(build));
    return Stream.of(
            untried.stream()
                .map(
                    it ->
                        "Only a node can try the new fields of "
                            + it
                            + ": it takes services, and cannot be made here."),
            history.givenUpBy(build).stream().map(it -> "The build drops " + it + "."),
            tasksRemovedBy(apps).stream()
                .map(
                    it ->
                        "The build drops the task "
                            + it
                            + ". A run that has not ended by then gets stuck."),
            history.unusedBy(build).stream()
                .map(it -> "Going back: " + it + ". Its data is kept, unused."))
        .flatMap(it -> it)
        .toList();
  }
}
