package dev.tern.bench.workload;

import dev.tern.bench.workload.Workload.Hot;
import dev.tern.bench.workload.Workload.Phase;
import dev.tern.bench.workload.Workload.Stock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the values that make no sense, all at once, so that a file is mended in one sitting. */
final class Validation {
  /** Sets of regions are the bits of an int. */
  private static final int MOST_REGIONS = 30;

  private static final int MOST_NESTED_CALLS = 10_000;
  private static final int LONGEST_RUN_S = 86_400;

  private final Workload workload;
  private final List<String> problems = new ArrayList<>();

  Validation(Workload workload) {
    this.workload = workload;
  }

  void run() {
    require(workload.schema() == 1, "schema: only version 1 is known");
    require(
        workload.scale().oneMachine() > 0 && workload.scale().cluster() > 0,
        "scale: factors must be above 0");
    topology(workload.topology());
    spread("storage.sync_ms", workload.storage().syncMs());
    for (Kind kind : Kind.values()) {
      stock("kinds." + kind, workload.kinds().of(kind));
    }
    distinct("hot", workload.hot().stream().map(Hot::name).toList());
    workload.hot().forEach(this::hot);
    people();
    distinct("ops", workload.ops().stream().map(Op::name).toList());
    workload.ops().forEach(this::op);
    require(!workload.phases().isEmpty(), "phases: give at least one");
    require(
        workload.phases().stream().mapToDouble(Phase::durationS).sum() <= LONGEST_RUN_S,
        "phases: a run lasts a day at most");
    workload.phases().forEach(this::phase);
    faults();
    pass(workload.pass());
    require(
        workload.sockets() == null || workload.sockets().tokenLifeS() >= 10,
        "sockets.token_life_s: must be at least 10");
    require(
        workload.sockets() == null
            || (workload.sockets().roomSize() >= 0 && workload.sockets().roomSize() <= 100),
        "sockets.room_size: must be from 0, for no rooms, to 100");
    if (!problems.isEmpty()) {
      throw new BadWorkload(String.join("\n", problems));
    }
  }

  private void topology(Workload.Topology it) {
    int count = it.regions().size();
    require(count >= 1 && count <= MOST_REGIONS, "topology.regions: name 1 to " + MOST_REGIONS);
    distinct("topology.regions", it.regions());
    boolean square =
        it.rttMs().size() == count && it.rttMs().stream().allMatch(row -> row.size() == count);
    boolean symmetric = square;
    for (int a = 0; square && a < count; a++) {
      for (int b = 0; b < count; b++) {
        symmetric &=
            it.rttMs().get(a).get(b) >= 0
                && it.rttMs().get(a).get(b).equals(it.rttMs().get(b).get(a));
      }
    }
    require(symmetric, "topology.rtt_ms: give a symmetric matrix with a row for each region");
    notNegative("topology.jitter_ms", it.jitterMs());
    within("topology.loss_pct", it.lossPct(), 100);
    require(it.wanMbitS() > 0, "topology.wan_mbit_s: must be above 0");
    require(it.zones() >= 1, "topology.zones: must be at least 1");
    shares("topology.server_share", it.serverShare());
    regions("topology.absent_at_start", it.absentAtStart());
    require(
        !it.absentAtStart().containsAll(it.regions()),
        "topology.absent_at_start: some region must be there at the start");
  }

  private void stock(String field, Stock it) {
    require(it.live() >= 0 && it.live() <= it.stored(), field + ".live: must be from 0 to stored");
    shares(field + ".home_share", it.homeShare());
    for (String absent : workload.topology().absentAtStart()) {
      int region = workload.region(absent);
      boolean homesThere =
          region >= 0 && region < it.homeShare().size() && it.homeShare().get(region) > 0;
      require(
          it.stored() == 0 || !homesThere,
          field + ".home_share: " + absent + " is absent at the start, so give it 0");
    }
    spread(field + ".state_bytes", it.stateBytes());
    notNegative(field + ".zipf", it.zipf());
    notNegative(field + ".reshuffle_s", it.reshuffleS());
  }

  private void hot(Hot it) {
    String field = "hot." + it.name();
    regions(field + ".home", List.of(it.home()));
    require(
        !workload.topology().absentAtStart().contains(it.home()),
        field + ".home: must be there at the start");
    notNegative(field + ".state_bytes", it.stateBytes());
    shares(field + ".origin_share", it.originShare());
  }

  private void people() {
    Workload.Sessions sessions = workload.sessions();
    require(sessions.online() > 0, "sessions.online: must be above 0");
    require(
        sessions.onlineAtStart() >= 0
            && sessions.onlineAtStart() <= workload.kinds().player().live(),
        "sessions.online_at_start: must be from 0 to kinds.player.live");
    notNegative("sessions.activity_sigma", sessions.activitySigma());
    within("sessions.roam_share", sessions.roamShare(), 1);
    within("sessions.double_login_share", sessions.doubleLoginShare(), 1);
    Workload.Groups groups = workload.groups();
    require(groups.matchRoster() >= 1, "groups.match_roster: must be at least 1");
    spread("groups.match_life_s", groups.matchLifeS());
    require(groups.matchLifeS().p50() > 0, "groups.match_life_s: must be above 0");
    within("groups.match_remote_share", groups.matchRemoteShare(), 1);
    within("groups.guild_remote_share", groups.guildRemoteShare(), 1);
    Workload.Client client = workload.client();
    require(client.timeoutMs() > 0, "client.timeout_ms: must be above 0");
    notNegative("client.retries", client.retries());
    notNegative("client.backoff_ms", client.backoffMs());
  }

  private void op(Op it) {
    String field = "ops." + it.name();
    notNegative(field + ".rate_per_s", it.ratePerS());
    within(field + ".remote_share", it.remoteShare(), 1);
    spread(field + ".request_bytes", it.requestBytes());
    spread(field + ".reply_bytes", it.replyBytes());
    notNegative(field + ".cpu_us", it.cpuUs());
    require(it.deadlineMs() > 0, field + ".deadline_ms: must be above 0");
    Stock stock = workload.kinds().of(it.kind());
    boolean exists =
        switch (it.target().choice()) {
          case OWN -> it.kind() != Kind.LOBBY && (it.kind() != Kind.GUILD || stock.stored() > 0);
          case ANY -> stock.live() > 0;
          case STORED -> stock.stored() > 0;
          case ROSTER -> it.kind() == Kind.PLAYER;
          case HOT ->
              workload.hot().stream()
                  .anyMatch(
                      hot -> hot.name().equals(it.target().hotName()) && hot.kind() == it.kind());
        };
    require(
        exists,
        field
            + ".target: picks no "
            + it.kind()
            + "; change the target or the kind, or add such actors");
    for (Op.Then then : it.then()) {
      require(opNamed(then.op()).size() == 1, field + ".then: no op is named " + then.op());
      require(then.count() >= 1, field + ".then: a count must be at least 1");
    }
    require(
        treeSize(it, new HashSet<>()) <= MOST_NESTED_CALLS,
        field + ".then: goes round in a circle, or makes over " + MOST_NESTED_CALLS + " calls");
  }

  private double treeSize(Op op, Set<String> above) {
    if (!above.add(op.name())) {
      return Double.POSITIVE_INFINITY;
    }
    double size = 1;
    for (Op.Then then : op.then()) {
      for (Op callee : opNamed(then.op())) {
        size += then.count() * treeSize(callee, above);
      }
    }
    above.remove(op.name());
    return size;
  }

  private List<Op> opNamed(String name) {
    return workload.ops().stream().filter(it -> it.name().equals(name)).toList();
  }

  private void phase(Phase it) {
    String field = "phases." + it.name();
    require(Timeline.millis(it.durationS()) > 0, field + ".duration_s: must be above 0");
    require(it.load().size() == 2, field + ".load: give [start, end]");
    it.load().forEach(load -> notNegative(field + ".load", load));
    byRegion(field + ".region_load", it.regionLoad());
    it.opLoad()
        .forEach(
            (name, load) -> {
              require(!opNamed(name).isEmpty(), field + ".op_load: no op is named " + name);
              notNegative(field + ".op_load", load);
            });
    Workload.Burst burst = it.burst();
    double periodMs = burst.everyS() * 1000;
    boolean fits =
        burst.widthMs() >= 0
            && burst.widthMs() < periodMs
            && burst.factor() >= 0
            && burst.factor() * burst.widthMs() <= periodMs;
    require(
        periodMs == 0 || fits,
        field + ".burst: the mean cannot stay unchanged; lower factor or width_ms");
    notNegative(field + ".logins_per_s", it.loginsPerS());
    notNegative(field + ".logouts_per_s", it.logoutsPerS());
    if (it.loginsPerS() > 0) {
      shares(field + ".login_share", it.loginShare());
    } else {
      byRegion(field + ".login_share", it.loginShare());
    }
  }

  private void faults() {
    Set<String> absent = new HashSet<>(workload.topology().absentAtStart());
    Set<String> picked = new HashSet<>();
    for (Fault it :
        workload.faults().stream().sorted(Comparator.comparingDouble(Fault::atS)).toList()) {
      String field = "faults (" + it.label() + ")";
      require(
          it.atS() >= 0 && it.forS() >= 0 && it.recoverS() >= 0,
          field + ": times must not be negative");
      require(it.startMs() < workload.durationMs(), field + ": starts after the last phase");
      require(!it.regions().isEmpty(), field + ".regions: name at least one");
      regions(field + ".regions", it.regions());
      regions(field + ".to", it.to());
      if (it instanceof Fault.OnNodes on) {
        require(
            on.pick() != Fault.Pick.SAME || picked.containsAll(it.regions()),
            field + ".pick: no node was picked there before");
        picked.addAll(it.regions());
      }
      switch (it) {
        case Fault.SlowStorage slow -> spread(field + ".sync_ms", slow.syncMs());
        case Fault.Partition cut -> {
          require(
              !it.to().isEmpty() && it.to().stream().noneMatch(it.regions()::contains),
              field + ".to: name other regions");
          notNegative(field + ".flap_s", cut.flapS());
        }
        case Fault.DegradeLink link -> {
          require(!it.to().isEmpty(), field + ".to: name at least one");
          notNegative(field + ".extra_rtt_ms", link.extraRttMs());
          within(field + ".loss_pct", link.lossPct(), 100);
          require(link.mbitS() > 0, field + ".mbit_s: must be above 0");
        }
        case Fault.Reconnect reconnect -> {
          require(!it.to().isEmpty(), field + ".to: name at least one");
          within(field + ".share", reconnect.share(), 1);
        }
        case Fault.RegionChange _ -> {
          for (String region : it.regions()) {
            boolean joins = it.type() == Fault.Type.REGION_JOIN;
            require(
                joins ? absent.remove(region) : absent.add(region),
                field + ": " + region + (joins ? " is a member already" : " is no member then"));
          }
          require(
              !absent.containsAll(workload.regions()), field + ": the last region cannot leave");
        }
        case Fault.Outage _, Fault.ClockSkew _ -> {}
      }
    }
  }

  private void pass(Workload.Pass it) {
    for (double percent :
        List.of(
            it.onTimePct(),
            it.faultSuccessPct(),
            it.bystanderOnTimePct(),
            it.overloadGoodputPct())) {
      within("pass.*_pct", percent, 100);
    }
    for (double time :
        List.of(
            it.coldDeadlineMs(),
            it.refuseMs(),
            it.confirmP99Ms(),
            it.visibleP99Ms(),
            it.graceS(),
            it.drainS())) {
      notNegative("pass.*_ms, pass.*_s", time);
    }
  }

  private void spread(String field, LogNormal it) {
    require(
        it.p50() >= 0 && it.p50() <= it.p99() && it.p99() <= it.max(),
        field + ": needs 0 <= p50 <= p99 <= max");
    require(
        it.p50() > 0 || it.p99() == 0, field + ": no lognormal has a p50 of 0 and a p99 above it");
  }

  private void shares(String field, List<Double> shares) {
    byRegion(field, shares);
    require(
        Math.abs(shares.stream().mapToDouble(it -> it).sum() - 1) < 0.02,
        field + ": must add up to 1");
  }

  private void byRegion(String field, List<Double> values) {
    require(
        values.size() == workload.regions().size(), field + ": give one number for each region");
    values.forEach(value -> notNegative(field, value));
  }

  private void regions(String field, List<String> names) {
    distinct(field, names);
    names.forEach(
        name ->
            require(
                workload.region(name) >= 0, field + ": " + name + " is not in topology.regions"));
  }

  private void distinct(String field, List<String> names) {
    require(Set.copyOf(names).size() == names.size(), field + ": a name is used twice");
  }

  private void within(String field, double value, int most) {
    require(value >= 0 && value <= most, field + ": must be from 0 to " + most);
  }

  private void notNegative(String field, double value) {
    require(value >= 0, field + ": must not be negative");
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      problems.add(problem);
    }
  }
}
