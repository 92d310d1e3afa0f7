package dev.tern.store.raft.node;

import static dev.tern.store.raft.wire.GroupView.DIRECTORY;

import dev.tern.core.port.Address;
import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.wire.GroupLedger;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Which groups this node knows its store to have, and where each was last said to be. Use it on the
 * loop, unless a method says otherwise.
 */
public final class KnownGroups {
  private final Address self;
  private final Map<Integer, GroupView> views = new TreeMap<>();
  private final AtomicInteger shipped = new AtomicInteger();

  /** No file keeps it, so a node acts only on what group 0 has said since it started. */
  private volatile GroupLedger ledger;

  KnownGroups(Address self, int founded) {
    this.self = self;
    ledger = GroupLedger.of(founded);
  }

  /** Any thread may ask. */
  public GroupLedger ledger() {
    return ledger;
  }

  void learn(GroupLedger news) {
    ledger = ledger.merge(news);
    for (int group = 0; group < ledger.planned(); group++) {
      if (hint(group).members().isEmpty()) {
        put(GroupView.leaderless(group, ledger.foundersOf(group)));
      }
    }
  }

  /** In a guest store: its region ships this group. Any thread may say so. */
  void noteShipped(int group) {
    if (group < GroupLayout.MOST_GROUPS) {
      shipped.accumulateAndGet(group + 1, Math::max);
    }
  }

  int shipped() {
    return shipped.get();
  }

  void put(GroupView view) {
    views.put(view.group(), view);
  }

  boolean has(int group) {
    return views.containsKey(group);
  }

  List<GroupView> views() {
    return List.copyOf(views.values());
  }

  /** How many groups of the region it knows of. */
  int count() {
    return views.keySet().stream().filter(it -> it != DIRECTORY).reduce(0, Math::max) + 1;
  }

  /** Where a group was last said to be. It never names this node as the leader. */
  GroupView hint(int group) {
    GroupView view = views.getOrDefault(group, GroupView.leaderless(group, List.of()));
    return self.equals(view.leader()) ? GroupView.leaderless(group, view.members()) : view;
  }

  /** See {@link GroupView#spreadIndex}. */
  long spreadIndex() {
    return views.get(DIRECTORY) instanceof GroupView view ? view.spreadIndex() : 0;
  }

  /** An entry that the group had committed when this node was no member, if it knows of one. */
  LogPosition committedElsewhere(int group) {
    GroupView view = views.get(group);
    return view == null || view.members().contains(self) ? LogPosition.NONE : committedIn(view);
  }

  static LogPosition committedIn(GroupView view) {
    return view.committedIndex() == 0
        ? LogPosition.NONE
        : new LogPosition(view.term(), view.committedIndex());
  }

  Optional<Integer> numberOf(String group) {
    return views.keySet().stream().filter(it -> GroupView.nameOf(it).equals(group)).findFirst();
  }
}
