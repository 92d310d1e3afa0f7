package dev.tern.server.sight;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Names;
import dev.tern.core.ActorId;
import dev.tern.core.task.StuckTask;
import dev.tern.server.json.JsonCalls;
import dev.tern.transport.Endpoint;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists or drops the stuck tasks of all regions. Use it only on the intercom's loop. */
public final class StuckTaskScan {
  private static final int PAGE = 200;

  /**
   * One {@link StuckTask}.
   *
   * @param actor as {@code Type/key}
   * @param arguments as the text of a JSON array, or null if they are too large or cannot be read
   */
  public record Listed(
      String id,
      String actor,
      String method,
      @Nullable String arguments,
      String caller,
      String began,
      String reason) {}

  /**
   * The body of {@code /v1/admin/tasks}: the first tasks after an id, or the one that was dropped.
   *
   * @param unheard the regions of which some part did not answer
   */
  public record Page(List<Listed> tasks, List<String> unheard) {}

  /**
   * Drops the task of this id, or else lists those after it.
   *
   * @param of asks instead for unfinished tasks of one {@code Type.method}, by stored names
   */
  record Order(String id, boolean drop, @Nullable String of) {}

  private static final ShardOwnerPoll.Kind<Order, Page> KIND =
      new ShardOwnerPoll.Kind<>(
          new StatusRpc.Topic<>(22, Order.class, Page.class),
          new StatusRpc.Topic<>(23, Order.class, Page.class),
          StuckTaskScan::merge,
          region -> new Page(List.of(), List.of(region)));

  private final ObservedNode subject;
  private final ShardOwnerPoll<Order, Page> poll;

  StuckTaskScan(
      Endpoint loop, StatusRpc intercom, RemoteRegionPoller envoys, ObservedNode subject) {
    this.subject = subject;
    this.poll = new ShardOwnerPoll<>(loop, intercom, envoys, subject, KIND, this::ofHosts);
  }

  CompletableFuture<Page> ofCluster(Order order) {
    return poll.ofCluster(order);
  }

  private CompletableFuture<List<Page>> ofHosts(Order order) {
    if (order.of() instanceof String name) {
      int type = Names.hash(name.substring(0, name.lastIndexOf('.')));
      int method = Names.hash(name.substring(name.lastIndexOf('.') + 1));
      return subject.ask(it -> page(it.host().unfinishedTasks(type, method, PAGE)));
    }
    if (!order.drop()) {
      return subject.ask(it -> page(it.host().stuckTasks(order.id(), PAGE)));
    }
    return subject
        .ask(
            it -> {
              CompletableFuture<Page> dropped = new CompletableFuture<>();
              it.host().dropStuckTask(order.id(), tasks -> dropped.complete(page(tasks)));
              return dropped;
            })
        .thenCompose(ObservedNode::all);
  }

  private Page page(List<StuckTask> tasks) {
    return new Page(tasks.stream().map(this::describe).toList(), List.of());
  }

  private Listed describe(StuckTask task) {
    ActorId actor = task.actor();
    String type =
        subject.catalog().type(actor.type()) instanceof ActorType<?> it
            ? it.name()
            : "#" + actor.type();
    ActorMethod method = subject.catalog().method(actor, task.method());
    return new Listed(
        task.id(),
        type + "/" + actor.key(),
        method == null ? "#" + task.method() : method.name(),
        method != null && task.arguments() instanceof byte[] it
            ? JsonCalls.argumentsAsJson(method, it)
            : null,
        task.caller(),
        Instant.ofEpochMilli(task.beganWallMs()).toString(),
        task.reason());
  }

  private static Page merge(Stream<Page> pages) {
    List<Page> all = pages.toList();
    return new Page(
        all.stream()
            .flatMap(it -> it.tasks().stream())
            .distinct()
            .sorted(Comparator.comparing(Listed::id))
            .limit(PAGE)
            .toList(),
        all.stream().flatMap(it -> it.unheard().stream()).distinct().toList());
  }
}
