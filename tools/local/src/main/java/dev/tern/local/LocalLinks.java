package dev.tern.local;

import dev.tern.local.ClusterState.Degraded;
import dev.tern.local.ClusterState.Severed;
import dev.tern.local.wan.EmulatorControl;
import dev.tern.local.wan.LinkPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The links between regions, and their faults. Each change is in force when its method returns. */
public final class LocalLinks {
  private final ClusterFolder folder;

  LocalLinks(ClusterFolder folder) {
    this.folder = folder;
  }

  /** Stops all traffic on the direct link between two regions, silently, both ways. */
  public void cut(String a, String b) {
    cut(new Cut(a, b, false, 0));
  }

  /** Adds to the cuts in force. A later cut of one direction replaces an earlier one. */
  public void cut(Cut cut) {
    List<Route> routes =
        cut.oneWay() ? List.of(new Route(cut.from(), cut.to())) : bothWays(cut.from(), cut.to());
    long nowMs = System.currentTimeMillis();
    change(
        List.of(cut.from(), cut.to()),
        ledger -> {
          ledger.cuts.removeIf(severed -> routes.contains(severed.route()));
          routes.forEach(
              route -> ledger.cuts.add(new Severed(route, nowMs, cut.flapMs(), cut.noDetour())));
        });
  }

  /** Cuts a region off from all the others. */
  public void cutOff(String region) {
    long nowMs = System.currentTimeMillis();
    change(
        List.of(region),
        ledger -> {
          ledger.cuts.removeIf(severed -> severed.route().touches(region));
          routes(ledger).stream()
              .filter(route -> route.touches(region))
              .forEach(route -> ledger.cuts.add(new Severed(route, nowMs, 0, false)));
        });
  }

  /** Ends the cuts between two regions. */
  public void heal(String a, String b) {
    change(
        List.of(a, b),
        ledger -> ledger.cuts.removeIf(severed -> bothWays(a, b).contains(severed.route())));
  }

  /** Ends all cuts. Degraded links stay so. */
  public void heal() {
    change(List.of(), ledger -> ledger.cuts.clear());
  }

  public void degrade(String a, String b, Degradation degradation) {
    change(
        List.of(a, b),
        ledger -> {
          ledger.degraded.removeIf(degraded -> bothWays(a, b).contains(degraded.route()));
          bothWays(a, b).forEach(route -> ledger.degraded.add(new Degraded(route, degradation)));
        });
  }

  /** Ends a degradation. */
  public void restore(String a, String b) {
    change(
        List.of(a, b),
        ledger -> ledger.degraded.removeIf(degraded -> bothWays(a, b).contains(degraded.route())));
  }

  /** The cuts in force, one for each direction. */
  public List<Cut> cuts() {
    return folder.read().cuts.stream()
        .map(
            severed ->
                new Cut(
                    severed.route().from(),
                    severed.route().to(),
                    true,
                    severed.flapMs(),
                    severed.noDetour()))
        .toList();
  }

  Map<Route, Long> bytes() {
    ClusterState ledger = folder.read();
    ledger.requireUp();
    try {
      return control(ledger).traffic().stream()
          .collect(
              Collectors.toMap(
                  traffic -> new Route(traffic.from(), traffic.to()),
                  EmulatorControl.Traffic::bytes));
    } catch (IOException e) {
      throw silent(e);
    }
  }

  private void change(List<String> regions, Consumer<ClusterState> change) {
    folder.change(
        ledger -> {
          ledger.requireUp();
          // A region that is yet to join, or has left, still has links.
          regions.stream()
              .filter(region -> !known(ledger).contains(region))
              .forEach(ledger::requireRegion);
          change.accept(ledger);
          publish(ledger);
        });
  }

  /** Gives the emulator the whole picture, so that it needs no memory of its own. */
  void publish(ClusterState ledger) {
    try {
      control(ledger).replace(routes(ledger).stream().map(route -> plan(ledger, route)).toList());
    } catch (IOException e) {
      throw silent(e);
    }
  }

  private static LinkPlan plan(ClusterState ledger, Route route) {
    ClusterSpec spec = ledger.spec;
    Route link = ledger.linkOf(route);
    if (link.from().equals(link.to())) {
      return new LinkPlan(route.from(), route.to(), 0, 0, 0, spec.mbitS(), null);
    }
    Degradation worse =
        ledger.degraded.stream()
            .filter(degraded -> ledger.linkOf(degraded.route()).equals(link))
            .map(Degraded::degradation)
            .findFirst()
            .orElse(new Degradation(0, spec.lossPct(), 0));
    LinkPlan.Outage outage =
        ledger.cuts.stream()
            .filter(severed -> ledger.linkOf(severed.route()).equals(link))
            .map(
                severed ->
                    new LinkPlan.Outage(
                        severed.sinceEpochMs(), severed.flapMs(), severed.noDetour()))
            .findFirst()
            .orElse(null);
    return new LinkPlan(
        route.from(),
        route.to(),
        (spec.rttMs(link.from(), link.to()) + worse.extraRttMs()) / 2,
        spec.jitterMs() / 2,
        worse.lossPct(),
        worse.mbitS() > 0 ? worse.mbitS() : spec.mbitS(),
        outage);
  }

  private static List<String> known(ClusterState ledger) {
    var names = new ArrayList<>(ledger.regions());
    ledger.spec.regions().forEach(region -> names.add(region.name()));
    names.addAll(ledger.departed);
    return names.stream().distinct().toList();
  }

  private static List<Route> routes(ClusterState ledger) {
    List<String> names = known(ledger);
    return names.stream()
        .flatMap(
            from -> names.stream().filter(to -> !to.equals(from)).map(to -> new Route(from, to)))
        .toList();
  }

  private static List<Route> bothWays(String a, String b) {
    return List.of(new Route(a, b), new Route(b, a));
  }

  static EmulatorControl control(ClusterState ledger) {
    return new EmulatorControl(Ports.http(ledger.ports().emulatorControl()));
  }

  private LocalClusterException silent(IOException cause) {
    return new LocalClusterException(
        "The link emulator does not answer; see %s. 'tern up' starts it again."
            .formatted(folder.emulatorLog()),
        cause);
  }
}
