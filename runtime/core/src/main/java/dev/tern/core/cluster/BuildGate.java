package dev.tern.core.cluster;

import dev.tern.api.spi.ActorType;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.UpgradeCheck;
import java.util.Collection;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host from its shards until its build is in the topology, so that nothing is stored or run
 * that the topology does not account for. The directory installs one version at a time, so of two
 * new builds the second is judged against the first. One that drops a field also waits until every
 * region runs the last build, for a region that is cut off would go on confirming into that field.
 * It is then refused if its {@link DropCounter} finds an actor that holds a value there.
 *
 * <p>So an older build waits while the topology says that its region runs the last one. Otherwise a
 * build that is there already needs no directory. Nor does a restart on the build that the node
 * last served with, which is no worse than if it had never stopped. Either host gives up its shards
 * for good once later releases have {@linkplain #outdated outdated} its build.
 */
final class BuildGate {
  private static final Logger LOG = LoggerFactory.getLogger(BuildGate.class);
  private static final long RETRY_MS = 200;

  /** Longer than the directory should take, and shorter than a new host waits for shards. */
  private static final long PATIENCE_MS = 1000;

  private static final String AWAITING_DIRECTORY =
      "This build has new code or a new schema, and serves once the directory has recorded it. If the directory cannot be reached, start the node on its last build.";

  private static final String AWAITING_CORRECTION =
      "This is not the last build, and serves once the directory has recorded that its region runs an older one, so that none of its fields is dropped meanwhile. If the directory cannot be reached, start the node on the last build.";

  private final Loop loop;
  private final Directory directory;
  private final ClusterView chart;
  private final ShardHost host;
  private final Schema schema;
  private final Collection<ActorType<?>> types;
  private final NodeBuild node;
  private final Runnable opened;
  private boolean admitted;
  private boolean heldBack;
  private String objection = "";
  private String obsolescence = "";
  private String awaited = "";
  private SchemaHistory judged = SchemaHistory.NONE;

  /** The last history to which this build could add no value. */
  private SchemaHistory completed = SchemaHistory.NONE;

  private @Nullable DropCounter counter;
  private boolean proposing;
  private boolean overdue;
  private boolean valuesFailed;

  BuildGate(
      Loop loop,
      Directory directory,
      ClusterView chart,
      ShardHost host,
      NodeBuild node,
      Runnable opened) {
    this.loop = loop;
    this.directory = directory;
    this.chart = chart;
    this.host = host;
    this.schema = host.schema();
    this.types = host.types();
    this.node = node;
    this.opened = opened;
    this.admitted = node.lastServed(mark());
  }

  boolean admitted() {
    return admitted && !outdated() && !heldBack;
  }

  /** Whether the host must serve no more. Its node runs on, for the sake of its replicas. */
  boolean outdated() {
    return !obsolescence.isEmpty();
  }

  boolean refused() {
    return !objection.isEmpty();
  }

  /** What keeps the host from serving for more than a moment, or nothing. */
  String problem() {
    if (outdated()) {
      return obsolescence;
    }
    if (heldBack) {
      return AWAITING_CORRECTION;
    }
    if (refused() || admitted) {
      return objection;
    }
    String waiting = awaited.isEmpty() && counter != null ? counter.awaited() : awaited;
    return waiting.isEmpty() && overdue ? AWAITING_DIRECTORY : waiting;
  }

  BuildAge age() {
    if (!admitted || outdated()) {
      return BuildAge.UNADMITTED;
    }
    return chart.topology().schemas().isLast(schema, node.digest())
        ? BuildAge.LAST
        : BuildAge.OLDER;
  }

  /** The same version of a topology, with this build in it if that may be. */
  Topology recordedIn(Topology next) {
    SchemaHistory history = next.schemas();
    return objectionOf(history).isEmpty()
            && next.obstacleToDrop(schema).isEmpty()
            && history.dropsToCount(schema).isEmpty()
            && recordedIn(history) instanceof SchemaHistory recorded
        ? new Topology(next.version(), next.regions(), recorded, next.ancestry())
        : next;
  }

  /** Call this whenever the chart changes. */
  void judge() {
    Topology topology = chart.topology();
    if (admitted) {
      judgeAgain(topology.schemas());
      boolean wasHeldBack = heldBack;
      heldBack = belies(topology);
      if (wasHeldBack && admitted()) {
        opened.run();
      }
      completeValues(topology);
      return;
    }
    if (refused()) {
      return;
    }
    SchemaHistory history = topology.schemas();
    if (counter != null && !counter.holdsFor(history)) {
      counter.cancel();
      counter = null;
    }
    objection = objectionOf(history);
    if (refused()) {
      refuse(objection);
    } else if (history.includes(schema, node.digest())) {
      admitted = true;
      history.unusedBy(schema).forEach(it -> LOG.warn("Going back: {}.", it));
      node.admitted(mark());
      heldBack = belies(topology);
      if (!heldBack) {
        opened.run();
      }
      completeValues(topology);
    } else if (mayPropose(topology)) {
      awaited = topology.obstacleToDrop(schema);
      if (awaited.isEmpty()) {
        countAndPropose(topology);
      }
    }
  }

  private void countAndPropose(Topology topology) {
    if (counter == null) {
      counter = new DropCounter(loop, host, topology.schemas(), node.countedDrops(), this::judge);
    }
    if (!(counter.objection() instanceof String toDrops)) {
      return;
    }
    if (!toDrops.isEmpty()) {
      refuse(toDrops);
    } else if (recordedIn(topology.schemas()) instanceof SchemaHistory recorded) {
      propose(topology.withSchemas(recorded));
    }
  }

  private boolean mayPropose(Topology topology) {
    return !proposing
        && (chart.region() != 0
            ? !topology.gone(chart.region())
            : !topology.ancestry().waiting().isEmpty());
  }

  private void refuse(String reason) {
    objection = reason;
    LOG.error("{}", objection);
    node.refused(objection);
  }

  /** A restore can bring states that lack a field, and has no code to make its value with. */
  private void completeValues(Topology topology) {
    if (admitted() && mayPropose(topology) && !topology.schemas().equals(completed)) {
      SchemaHistory next = topology.schemas().withValuesOf(types, BuildGate::logUnmade);
      if (next.equals(topology.schemas())) {
        completed = next;
      } else {
        propose(topology.withSchemas(next));
      }
    }
  }

  /** Null if a value cannot be made. A host that has not begun to serve then never does. */
  private @Nullable SchemaHistory withValues(SchemaHistory history) {
    try {
      return valuesFailed ? null : history.withValuesOf(types);
    } catch (IllegalArgumentException e) {
      valuesFailed = true;
      logUnmade(e);
      if (!admitted) {
        refuse(String.valueOf(e.getMessage()));
      }
      return null;
    }
  }

  private static void logUnmade(IllegalArgumentException failure) {
    LOG.error("The initial value of an added field could not be made", failure);
  }

  /** Whether this build is an earlier one, in a region that is said to have none. */
  private boolean belies(Topology topology) {
    SchemaHistory history = topology.schemas();
    return history.upgraded()
        && history.upToDate().contains(chart.region())
        && history.includes(schema, node.digest())
        && !history.isLast(schema, node.digest());
  }

  /** Old code that was built again has a new digest, and must not pass for a later release. */
  private String objectionOf(SchemaHistory history) {
    boolean isNew = !history.includes(schema, node.digest());
    return Stream.of(
            history.objection(schema),
            history.objectionToServingOn(schema, node.digest()),
            isNew ? UpgradeCheck.objectionToTypes(history, schema, node.typesUnchanged()) : "",
            isNew && node.mayHaveOldTasks()
                ? UpgradeCheck.objectionOfOldTasks(history, schema)
                : "")
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse("");
  }

  private @Nullable SchemaHistory recordedIn(SchemaHistory history) {
    return withValues(history.with(schema, node.digest(), loop.random()));
  }

  /** What the node remembers this build by. */
  private long mark() {
    return schema.fingerprint() ^ node.digest();
  }

  private void judgeAgain(SchemaHistory history) {
    if (!outdated() && !history.equals(judged)) {
      judged = history;
      obsolescence = history.objectionToServingOn(schema, node.digest());
      if (outdated()) {
        LOG.error("{}", obsolescence);
      }
    }
  }

  private void propose(Topology next) {
    proposing = true;
    loop.scheduleMs(PATIENCE_MS, () -> overdue = true);
    directory.propose(
        next,
        result -> {
          if (result instanceof Result.Ok<Topology>(Topology standing)) {
            chart.learn(standing);
          }
          loop.scheduleMs(
              RETRY_MS,
              () -> {
                proposing = false;
                judge();
              });
        });
  }
}
