package dev.tern.store.raft.placement;

import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.wire.GroupLedger;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.GuestSpace;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import dev.tern.store.raft.wire.StoreMessage.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans a region's groups from its nodes' reports. It runs wherever group 0 is led. In order of
 * urgency it replaces members that are gone, draining or failing, brings groups up to three,
 * spreads each over zones, evens out replicas, and evens out leaders. Beside all that, it has a
 * group led by the member that hosts most of its shards, and takes leadership from slow nodes. A
 * node receives one new replica at a time.
 */
public final class RegionPlanner {
  private static final int OFFERED_NODES = 5;
  private static final int SHORTLISTED_NODES = InitialMembers.REPLICAS * InitialMembers.REPLICAS;

  private final StoreNodes roster;
  private final Predicate<Address> allowed;
  private PlacementPlan[] plans = {};
  private long[] reportedAtMs = {};

  /** The groups from this one on are being founded, and keep their first members until then. */
  private int running = Integer.MAX_VALUE;

  // Counted afresh for each round.
  private final Map<Address, Integer> replicas = new HashMap<>();
  private final Set<Address> receiving = new HashSet<>();

  /**
   * Starts from what was last known of each group, in order of number.
   *
   * @param allowed the nodes that a leader would move a replica onto. Another is planned only for
   *     want of these, so that the operator is told to list it, and never holds its group up.
   */
  public RegionPlanner(
      List<GroupView> known, Predicate<Address> allowed, long replaceAfterMs, long nowMs) {
    this.allowed = allowed;
    roster = new StoreNodes(nowMs, replaceAfterMs);
    add(known, nowMs);
  }

  /** Takes in the groups that it does not plan for yet. */
  public void follow(List<GroupView> known, GroupLedger ledger, long nowMs) {
    add(known, nowMs);
    running = ledger.running();
  }

  private void add(List<GroupView> known, long nowMs) {
    for (int group = plans.length; group < known.size(); group++) {
      plans = Arrays.copyOf(plans, group + 1);
      plans[group] = PlacementPlan.hint(known.get(group));
      reportedAtMs = Arrays.copyOf(reportedAtMs, group + 1);
      reportedAtMs[group] = nowMs - StoreNodes.FRESH_MS;
    }
  }

  public void heard(Report report, long nowMs) {
    roster.heard(report, nowMs);
    for (GroupView view : report.led()) {
      int group = view.group();
      if (group < plans.length
          && (view.term() >= plans[group].view().term() || !fresh(group, nowMs))) {
        PlacementPlan old = plans[group];
        boolean same = Set.copyOf(view.members()).equals(Set.copyOf(old.view().members()));
        plans[group] = new PlacementPlan(view, true, same ? old.wanted() : view.members(), null);
        reportedAtMs[group] = nowMs;
      }
    }
  }

  /** One round of planning. Returns every group's plan, in order of number. */
  public List<PlacementPlan> plan(long nowMs) {
    roster.advance(nowMs);
    replicas.clear();
    receiving.clear();
    for (int group = 0; group < plans.length; group++) {
      PlacementPlan plan = plans[group];
      boolean feasible = newcomers(plan).allMatch(allowed.and(roster::usable));
      List<Address> wanted = feasible ? plan.wanted() : plan.view().members();
      plans[group] = new PlacementPlan(plan.view(), fresh(group, nowMs), wanted, null);
      count(plans[group], 1);
    }
    if (roster.settled()) {
      List<Address> usable = roster.usableNodes();
      steadyPlans().forEach(plan -> repair(plan, usable).ifPresent(wanted -> want(plan, wanted)));
      // Tidying copies whole replicas, so it goes one at a time and never beside a repair.
      if (receiving.stream().noneMatch(allowed)) {
        tidy(shortlist(usable.stream().filter(allowed).toList()));
      }
      if (receiving.stream().noneMatch(allowed)) {
        spreadLeaders();
      }
      if (receiving.isEmpty() && Arrays.stream(plans).allMatch(it -> it.successor() == null)) {
        tidy(shortlist(usable.stream().filter(allowed.negate()).toList()));
      }
      steadyPlans().forEach(this::relieveSlowLeader);
      steadyPlans().forEach(this::followHosts);
    }
    return List.of(plans);
  }

  /** What the directory's leader needs to know of this region, once that is known. */
  public Optional<Offer> offer(String region, List<Address> directoryMembers, long spreadIndex) {
    Predicate<Address> spare = node -> !directoryMembers.contains(node);
    boolean hasChoice = roster.usableNodes().stream().anyMatch(spare.and(allowed));
    List<Address> members = roster.usableNodes().stream().filter(spare.negate()).toList();
    Stream<Address> spares =
        roster.usableNodes().stream()
            .filter(hasChoice ? spare.and(allowed) : spare)
            .sorted(
                Comparator.<Address>comparingLong(it -> sharingZone(it, members))
                    .thenComparingInt(this::load))
            .limit(OFFERED_NODES);
    List<Address> usable = Stream.concat(members.stream(), spares).toList();
    List<Address> unwanted =
        directoryMembers.stream()
            .filter(node -> node.region().equals(region) && roster.unwanted(node))
            .toList();
    List<Address> draining = unwanted.stream().filter(roster::draining).toList();
    List<Address> slow = directoryMembers.stream().filter(roster::slow).toList();
    return roster.settled() || !usable.isEmpty()
        ? Optional.of(new Offer(region, usable, unwanted, draining, slow, spreadIndex))
        : Optional.empty();
  }

  /** The nodes that run, as of the last {@link #plan}, once that is known. */
  public List<GuestSpace> guestSpaces() {
    return roster.guestSpaces();
  }

  StoreNodes roster() {
    return roster;
  }

  /** Whether a majority of the group holds an entry. */
  boolean hasCommitted(int group) {
    return group < plans.length && plans[group].fresh() && plans[group].view().committedIndex() > 0;
  }

  /** The nodes that could found a group. */
  List<Address> candidates() {
    return roster.usableNodes().stream().filter(allowed).toList();
  }

  /** A new group has as many members as group 0, and at most three. */
  boolean canFound() {
    return roster.settled() && plans[0].fresh() && candidates().size() >= foundingSize();
  }

  private int foundingSize() {
    return Math.min(InitialMembers.REPLICAS, plans[0].view().members().size());
  }

  /** They count for the rest of the round. */
  List<Address> chooseFounders() {
    List<Address> members = new ArrayList<>();
    List<Address> left = new ArrayList<>(candidates());
    while (members.size() < foundingSize()) {
      members.add(
          Collections.min(
              left,
              Comparator.comparingLong((Address node) -> sharingZone(node, members))
                  .thenComparingInt(this::load)));
      left.remove(members.getLast());
      replicas.merge(members.getLast(), 1, Integer::sum);
    }
    return members;
  }

  private Optional<List<Address>> repair(PlacementPlan plan, List<Address> usable) {
    List<Address> members = plan.view().members();
    Optional<Address> leaving =
        plan.view().leaderLast().stream().filter(roster::unwanted).findFirst();
    if (leaving.isPresent()) {
      return topUp(without(members, leaving.get()), usable, node -> true);
    }
    // Two replicas fail more often than one, so a lone replica waits for two more nodes.
    boolean canGrow =
        members.size() < InitialMembers.REPLICAS && usable.size() >= InitialMembers.REPLICAS;
    return canGrow ? topUp(members, usable, node -> true) : Optional.empty();
  }

  /**
   * The least loaded few of each zone. Trying every node for every replica would hold up the loop.
   */
  private List<Address> shortlist(List<Address> usable) {
    Map<String, Integer> listed = new HashMap<>();
    List<Address> shortlist = new ArrayList<>();
    for (Address node : usable.stream().sorted(Comparator.comparingInt(this::load)).toList()) {
      if (shortlist.size() < SHORTLISTED_NODES
          && listed.merge(roster.zone(node), 1, Integer::sum) <= InitialMembers.REPLICAS) {
        shortlist.add(node);
      }
    }
    return shortlist;
  }

  private void tidy(List<Address> usable) {
    // A group takes nothing that is shipped while any of its members is short of room.
    Comparator<PlacementPlan> stoppedFirst =
        Comparator.comparing(plan -> plan.wanted().stream().noneMatch(this::isShort));
    Comparator<Address> leavesFirst =
        Comparator.comparing(this::isShort).thenComparingInt(this::load).reversed();
    for (PlacementPlan plan : healthyPlans().stream().sorted(stoppedFirst).toList()) {
      List<Address> members = plan.view().members();
      if (members.size() == 1) {
        continue; // If its new home crashed in mid-move, only an operator could restart the group.
      }
      for (Address member : members.stream().sorted(leavesFirst).toList()) {
        List<Address> rest = without(members, member);
        long crowding = sharingZone(member, rest);
        Predicate<Address> better =
            node ->
                sharingZone(node, rest) < crowding
                    || (sharingZone(node, rest) == crowding && isRoomier(node, member));
        Optional<List<Address>> wanted = topUp(rest, usable, better);
        if (wanted.isPresent()) {
          want(plan, wanted.get());
          return;
        }
      }
    }
  }

  /** While it hosts the shards too, another leader would only add a round trip to their calls. */
  private void relieveSlowLeader(PlacementPlan plan) {
    if (plan.view().leader() instanceof Address leader
        && roster.slow(leader)
        && !roster.hostsMostOf(leader, plan.group())) {
      plan.view().members().stream()
          .filter(node -> roster.usable(node) && !roster.slow(node))
          .min(roster.soundestFirst())
          .ifPresent(
              node ->
                  plans[plan.group()] = new PlacementPlan(plan.view(), true, plan.wanted(), node));
    }
  }

  private void followHosts(PlacementPlan plan) {
    hostOf(plan)
        .filter(
            node -> !node.equals(plan.view().leader()) && !roster.cold(node) && !roster.slow(node))
        .ifPresent(
            node ->
                plans[plan.group()] = new PlacementPlan(plan.view(), true, plan.wanted(), node));
  }

  private Optional<Address> hostOf(PlacementPlan plan) {
    return plan.view().members().stream()
        .filter(it -> roster.hostsMostOf(it, plan.group()))
        .findFirst();
  }

  private void spreadLeaders() {
    Map<Address, Integer> led = new HashMap<>();
    steadyPlans().forEach(plan -> led.merge(plan.view().leader(), 1, Integer::sum));
    Comparator<Address> fewestLed = Comparator.comparingInt(node -> led.getOrDefault(node, 0));
    // Group 0 comes last, because moving its leader moves the planner too.
    for (PlacementPlan plan : healthyPlans().reversed()) {
      Address idlest =
          plan.view().members().stream()
              .filter(node -> !roster.cold(node) && roster.sound(node))
              .min(fewestLed)
              .orElse(null);
      if (idlest != null
          && hostOf(plan).isEmpty()
          && led.getOrDefault(idlest, 0) + 1 < led.getOrDefault(plan.view().leader(), 0)) {
        plans[plan.group()] = new PlacementPlan(plan.view(), true, plan.wanted(), idlest);
        return;
      }
    }
  }

  /**
   * The members with the best acceptable node added: one that is allowed, in another zone, and then
   * the least loaded.
   */
  private Optional<List<Address>> topUp(
      List<Address> members, List<Address> usable, Predicate<Address> acceptable) {
    return usable.stream()
        .filter(
            node -> !members.contains(node) && !receiving.contains(node) && acceptable.test(node))
        .min(
            Comparator.comparing((Address node) -> !allowed.test(node))
                .thenComparingLong(node -> sharingZone(node, members))
                .thenComparing(this::isShort)
                .thenComparingInt(this::load))
        .map(node -> Stream.concat(members.stream(), Stream.of(node)).toList());
  }

  private void want(PlacementPlan plan, List<Address> wanted) {
    Check.that(
        PlacementPlan.isOneStep(plan.view().members(), wanted), "a plan moves several members");
    Check.that(wanted.size() >= plan.view().members().size(), "a plan shrinks a group");
    count(plan, -1);
    plans[plan.group()] = new PlacementPlan(plan.view(), true, wanted, null);
    count(plans[plan.group()], 1);
  }

  private void count(PlacementPlan plan, int sign) {
    plan.wanted().forEach(node -> replicas.merge(node, sign, Integer::sum));
    newcomers(plan).forEach(receiving::add);
  }

  private List<PlacementPlan> steadyPlans() {
    return Arrays.stream(plans)
        .filter(plan -> plan.fresh() && !plan.moving() && plan.group() < running)
        .toList();
  }

  private List<PlacementPlan> healthyPlans() {
    return steadyPlans().stream()
        .filter(plan -> plan.wanted().stream().allMatch(roster::usable))
        .toList();
  }

  private long sharingZone(Address node, List<Address> others) {
    return others.stream().filter(other -> roster.zone(other).equals(roster.zone(node))).count();
  }

  private boolean isRoomier(Address node, Address member) {
    DiskRoom there = roster.share(node).room();
    DiskRoom here = roster.share(member).room();
    return here == DiskRoom.SHORT
        ? there == DiskRoom.AMPLE
        : there.compareTo(here) <= 0 && load(node) + 1 < load(member);
  }

  private boolean isShort(Address node) {
    return roster.share(node).room() == DiskRoom.SHORT;
  }

  private int load(Address node) {
    return replicas.getOrDefault(node, 0) + roster.share(node).replicas();
  }

  private boolean fresh(int group, long nowMs) {
    return nowMs - reportedAtMs[group] < StoreNodes.FRESH_MS;
  }

  private static Stream<Address> newcomers(PlacementPlan plan) {
    return plan.wanted().stream().filter(node -> !plan.view().members().contains(node));
  }

  static List<Address> without(List<Address> members, Address member) {
    List<Address> rest = new ArrayList<>(members);
    rest.remove(member);
    return rest;
  }
}
