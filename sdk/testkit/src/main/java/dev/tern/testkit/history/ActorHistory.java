package dev.tern.testkit.history;

import dev.tern.testkit.probe.Sight;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** All the operations on one actor, beside the state that was read back at the very end. */
public final class ActorHistory {
  /** The appends and inquiries that bear one tag, in the order started. */
  public record Update(Intent.Append append, List<Operation> operations) {
    public Operation first() {
      return operations.getFirst();
    }

    /** Whether the cluster saw it exactly once, so that it has one place in its region's order. */
    public boolean sentOnce() {
      return first().attempts() == 1
          && operations.stream().filter(it -> it.intent() instanceof Intent.Append).count() == 1;
    }
  }

  private final ProbedActor subject;
  private final List<Operation> operations;
  private final Sight last;
  private final Map<Long, Update> updates = new LinkedHashMap<>();
  private final Map<Long, Integer> versions = new HashMap<>();

  public ActorHistory(ProbedActor subject, List<Operation> operations, Sight last) {
    this.subject = subject;
    this.operations = operations;
    this.last = last;
    for (Operation operation : operations) {
      switch (operation.intent()) {
        case Intent.Append it ->
            updates
                .computeIfAbsent(it.tag(), _ -> new Update(it, new ArrayList<>()))
                .operations()
                .add(operation);
        case Intent.Inquire it -> updates.get(it.tag()).operations().add(operation);
        case Intent.Read _ -> {}
      }
    }
    for (int i = 0; i < order().size(); i++) {
      versions.putIfAbsent(order().get(i), i + 1);
    }
  }

  public ProbedActor subject() {
    return subject;
  }

  /** In the order started. */
  public List<Operation> operations() {
    return operations;
  }

  /** The tags that were read back. */
  public List<Long> order() {
    return last.log();
  }

  public Sight last() {
    return last;
  }

  /** By tag. */
  public Map<Long, Update> updates() {
    return updates;
  }

  /** The version that the tag's update made, or 0 if it was not applied. */
  public int versionOf(long tag) {
    return versions.getOrDefault(tag, 0);
  }
}
