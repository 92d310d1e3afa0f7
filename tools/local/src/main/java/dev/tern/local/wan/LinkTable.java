package dev.tern.local.wan;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Every link that was ever planned. Open connections follow a new plan at once. */
final class LinkTable {
  private record Ends(String from, String to) {}

  private final Map<Ends, Link> links = new ConcurrentHashMap<>();

  void follow(List<LinkPlan> plans) {
    plans.forEach(
        plan ->
            links
                .computeIfAbsent(new Ends(plan.from(), plan.to()), _ -> new Link(plan))
                .follow(plan));
  }

  @Nullable Link find(String from, String to) {
    return links.get(new Ends(from, to));
  }

  boolean barsDetour(String one, String other) {
    return (find(one, other) instanceof Link there && there.barsDetour())
        || (find(other, one) instanceof Link back && back.barsDetour());
  }

  List<EmulatorControl.Traffic> traffic() {
    return links.values().stream().map(Link::traffic).toList();
  }
}
