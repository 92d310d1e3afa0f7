package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a host told of the directory's check, which may await the host's region at any time. */
public final class DirectoryCheckPoll {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryCheckPoll.class);
  private static final int POLL_MS = 1000;
  private static final int AWAITED_POLL_MS = 200;

  /** Longer than the regions that are within reach take to answer. */
  private static final int OVERDUE_MS = 5000;

  private final Loop loop;
  private final Directory directory;
  private final ClusterView view;
  private final List<Consumer<DirectoryCheck>> listeners = new ArrayList<>();
  private DirectoryCheck latest = DirectoryCheck.NONE;
  private long roundSeenAtMs;
  private volatile String problem = "";

  DirectoryCheckPoll(Loop loop, Directory directory, ClusterView view) {
    this.loop = loop;
    this.directory = directory;
    this.view = view;
  }

  /** It may be out of date. */
  public DirectoryCheck latest() {
    return latest;
  }

  /** The listener is told again and again, for as long as this region is awaited. */
  public void whileAwaited(Consumer<DirectoryCheck> listener) {
    listeners.add(listener);
  }

  /** What an operator should know, or nothing. Any thread may ask. */
  public String problem() {
    return problem;
  }

  /** Why the directory failed a request, for an operator. */
  public String explain(String reason) {
    return reason.equals(DirectoryCheck.UNFINISHED) && latest.unfinished()
        ? describe(latest)
        : reason;
  }

  void poll() {
    directory.check(
        result -> {
          if (result instanceof Result.Ok<DirectoryCheck>(DirectoryCheck check)) {
            take(check);
          }
          boolean idle = result instanceof Result.Ok && !latest.awaits(view.region());
          loop.scheduleMs(idle ? POLL_MS : AWAITED_POLL_MS, this::poll);
        });
  }

  private void take(DirectoryCheck check) {
    if (check.round() != latest.round()) {
      roundSeenAtMs = loop.millis();
    }
    latest = check;
    if (check.awaits(view.region())) {
      listeners.forEach(it -> it.accept(check));
    }
    boolean overdue = check.unfinished() && loop.millis() - roundSeenAtMs >= OVERDUE_MS;
    String found = overdue ? describe(check) : "";
    if (problem.isEmpty() && overdue) {
      LOG.warn("{}", found);
    }
    problem = found;
  }

  private String describe(DirectoryCheck check) {
    String regions =
        check.awaited().stream().map(it -> nameOf(it.region())).collect(Collectors.joining(", "));
    return "The directory has restarted, and waits for %s to say what it may lack. Until then new names, joins, leaves and new builds may wait, but no existing actor does. Bring back a region that is down, or run 'tern promote'. Only if it has no standby, 'tern lose' and restore it."
        .formatted(regions);
  }

  private String nameOf(int id) {
    if (!(view.topology().region(id) instanceof Topology.Region region)) {
      return id == DirectoryCheck.ANY_REGION ? "any region that has joined" : "region " + id;
    }
    return region.standing().lost() ? "the restore of " + region.name() : region.name();
  }
}
