package dev.tern.server.sight;

import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.transport.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Has every node of every region purge its files of an erased actor, and says what is left. */
public final class PurgeBroadcast {
  /**
   * @param marks the erasure mark of each region, by its id
   * @param positions by region and then by group, where the logs had passed those marks, or none to
   *     leave the spares out
   */
  public record PurgeOrder(
      int shard, Map<Integer, Long> marks, Map<Integer, Map<Integer, Long>> positions) {}

  /** One node's answer. {@code members} are the nodes that must answer too. */
  public record PurgeReport(
      Address node,
      List<String> left,
      List<Address> members,
      Map<Integer, Map<Integer, Long>> positions) {}

  private record RegionPurge(List<String> left, Map<Integer, Map<Integer, Long>> positions) {}

  private static final StatusRpc.Topic<PurgeOrder, RegionPurge> TO_REGION =
      new StatusRpc.Topic<>(60, PurgeOrder.class, RegionPurge.class);
  private static final StatusRpc.Topic<PurgeOrder, PurgeReport> TO_NODE =
      new StatusRpc.Topic<>(61, PurgeOrder.class, PurgeReport.class);

  private final Endpoint loop;
  private final RemoteRegionPoller regions;

  PurgeBroadcast(
      Endpoint loop,
      StatusRpc intercom,
      RegionPoller neighbours,
      RemoteRegionPoller regions,
      ObservedNode subject,
      Function<PurgeOrder, CompletableFuture<PurgeReport>> purge) {
    this.loop = loop;
    this.regions = regions;
    intercom.serve(TO_NODE, purge);
    intercom.serve(
        TO_REGION,
        order -> neighbours.askEach(TO_NODE, order).thenApply(it -> sum(subject.config(), it)));
  }

  /** Any thread may ask. */
  CompletableFuture<List<String>> ask(int shard, Map<Integer, Long> marks) {
    return spread(new PurgeOrder(shard, marks, Map.of()))
        .thenCompose(
            it ->
                it.left.isEmpty()
                    ? spread(new PurgeOrder(shard, marks, it.positions))
                    : CompletableFuture.completedFuture(it))
        .thenApply(RegionPurge::left);
  }

  private CompletableFuture<RegionPurge> spread(PurgeOrder order) {
    return loop.submit(() -> regions.askAll(TO_REGION, order))
        .thenCompose(Function.identity())
        .thenApply(
            words -> {
              Set<String> left = new TreeSet<>();
              Map<Integer, Map<Integer, Long>> positions = new HashMap<>();
              for (var word : words) {
                RegionPurge answer =
                    word.answer()
                        .orElse(
                            new RegionPurge(List.of(word.region() + " does not answer"), Map.of()));
                left.addAll(answer.left);
                positions.putAll(answer.positions);
              }
              return new RegionPurge(List.copyOf(left), positions);
            });
  }

  private static RegionPurge sum(NodeConfig own, List<Optional<PurgeReport>> answers) {
    List<PurgeReport> reports = answers.stream().flatMap(Optional::stream).toList();
    Set<String> left = new TreeSet<>();
    Set<String> silent = new TreeSet<>();
    reports.forEach(it -> left.addAll(it.left));
    reports.forEach(it -> it.members.forEach(member -> silent.add(member.node())));
    boolean unseen = silent.isEmpty() && own.store().postgresUrl() == null;
    reports.forEach(it -> silent.remove(it.node.node()));
    silent.forEach(it -> left.add(it + " has a replica, and does not answer"));
    if (silent.isEmpty() && (unseen || reports.size() < answers.size())) {
      left.add("a node of " + own.region() + " does not answer; see 'tern status'");
    }
    Map<Integer, Map<Integer, Long>> positions = new HashMap<>();
    for (PurgeReport report : reports) {
      report.positions.forEach(
          (region, groups) ->
              groups.forEach(
                  (group, at) ->
                      positions
                          .computeIfAbsent(region, _ -> new HashMap<>())
                          .merge(group, at, Math::min)));
    }
    return new RegionPurge(List.copyOf(left), positions);
  }
}
