package dev.tern.core.quarantine;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.call.CallerNames;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Bans;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoppedRun;
import dev.tern.core.state.StopCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one host declines to run. Its own offences count at once, with no wait for a store or
 * another host, and it reports them to the {@link BanRegistry}, whose bans then replace its own.
 */
public final class Quarantine implements Bans {
  /** In place of a ban's id. */
  public static final String ALL = "all";

  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final long REPORT_EVERY_MS = 1000;

  private final Loop loop;
  private final Network network;
  private final Routes routes;
  private final Catalog catalog;
  private final HostStats stats;
  private final StopReportLog log = new StopReportLog();
  private final StopThrottle throttle = new StopThrottle();
  private final List<StopReport> unreported = new ArrayList<>();
  private final StuckRunReporter distress;
  private volatile long build;
  private long heardVersion;
  private boolean reporting;
  private @Nullable BanRegistry keeper;
  private volatile BansInForce inForce = BansInForce.NONE;

  public Quarantine(Loop loop, Network network, Routes routes, Catalog catalog, HostStats stats) {
    this.loop = loop;
    this.network = network;
    this.routes = routes;
    this.catalog = catalog;
    this.stats = stats;
    this.build = catalog.schema().fingerprint();
    this.distress = new StuckRunReporter(routes, () -> build);
    network.listen(Protocol.QUARANTINE, this::receive);
  }

  /** Tells builds apart that store the same schema. Call it before the host takes a shard. */
  public void setBuildDigest(long digest) {
    build = catalog.schema().fingerprint() ^ digest;
  }

  public void shardOpened(Shard shard) {
    if (shard.number() == BanRegistry.SHARD) {
      keeper = new BanRegistry(shard, network, build);
    }
  }

  @Override
  public boolean active() {
    return !inForce.isEmpty() || resting();
  }

  @Override
  public @Nullable Answer objection(CallAttempt attempt) {
    if (!active()) {
      return null;
    }
    String caller = attempt.caller();
    ActorId actor = attempt.call().actor();
    if (covering(CallerNames.lettersOf(caller), actor, attempt.call().method()) instanceof Ban it) {
      return refusal(it);
    }
    if (attempt.mayHaveSequencerSend() && objectionToEffects(attempt) instanceof Answer banned) {
      return banned;
    }
    if (covering(caller, actor, attempt.call().method()) instanceof Ban it) {
      return refusal(it);
    }
    return throttles(caller, actor, attempt.call().method()) ? StopCause.REFUSAL : null;
  }

  @Override
  public @Nullable Answer objectionToEffects(CallAttempt attempt) {
    if (!active()) {
      return null;
    }
    String caller = attempt.caller();
    String sender = CallerNames.isService(caller) ? nameOf(attempt.call().actor()) : caller;
    Ban ban = inForce.naming(CallerNames.sendingBy(sender));
    ban =
        ban == null && CallerNames.isOne(sender)
            ? inForce.naming(CallerNames.lettersOf(sender))
            : ban;
    return ban == null ? null : refusal(ban);
  }

  @Override
  public boolean excuses(RunStopped stop, String caller) {
    return stop.cutShort()
        && (CallerNames.isOne(caller) || CallerNames.isService(caller))
        && !log.names(caller);
  }

  private boolean resting() {
    return throttle.hasHadAny() && throttle.followsAStop(loop.millis());
  }

  private boolean throttles(String caller, ActorId actor, int method) {
    return resting() && throttle.holdsBack(caller, actor, method, loop.millis());
  }

  private Answer refusal(Ban ban) {
    stats.add(HostStats.Event.RUN_QUARANTINED);
    return new Answer.Invalid(
        Answer.Flaw.FORBIDDEN,
        "this call is quarantined and was not run, because calls like it had to be stopped; a new build releases it, as does 'tern quarantine release %s'"
            .formatted(ban.id()));
  }

  @Override
  public boolean delays(String caller, ActorId actor, int method) {
    return guardsNodesFrom(caller, actor, method)
        || (covering(caller, actor, method) != null && resting())
        || (resting() && throttle.holdsBackLetter(caller, actor, method, loop.millis()));
  }

  @Override
  public boolean holds(String caller, ActorId actor, int method) {
    return active()
        && (covering(CallerNames.sendingBy(caller), actor, method) != null
            || guardsNodesFrom(caller, actor, method));
  }

  private boolean guardsNodesFrom(String caller, ActorId actor, int method) {
    return covering(CallerNames.lettersOf(caller), actor, method) != null
        || covering(CallerNames.backlogOf(caller), actor, method) != null;
  }

  @Override
  public boolean condemns(ActorId actor, int method) {
    return covering(CallerNames.ANYONE, actor, method) != null;
  }

  @Override
  public boolean condemnsAnyOf(ActorId actor) {
    return inForce.condemnsAnyOf(actor);
  }

  private @Nullable Ban covering(String caller, ActorId actor, int method) {
    return inForce.covering(caller, actor, method);
  }

  @Override
  public String callerOf(String player, ActorId sender, ActorId receiver) {
    if (!player.isEmpty()) {
      return player;
    }
    return sender.equals(receiver) ? CallerNames.SCHEDULE : nameOf(sender);
  }

  private String nameOf(ActorId sender) {
    return CallerNames.ofActor(nameOfType(sender.type()), sender.key());
  }

  @Override
  public void letterStopped(StoppedRun of) {
    if (CallerNames.isOne(of.caller())) {
      countStop(CallerNames.sendingBy(of.caller()), of.actor(), of.method());
      if (of.kind() == RunStopped.Kind.MEMORY) {
        countStop(CallerNames.backlogOf(of.caller()), of.actor(), of.method());
      }
    }
  }

  @Override
  public void stopped(CallAttempt attempt) {
    stopped(attempt.caller(), attempt.call().actor(), attempt.call().method());
  }

  @Override
  public void stopped(String caller, ActorId actor, int method) {
    throttle.stopped(caller, actor, method, loop.millis());
    countStop(caller, actor, method);
  }

  private void countStop(String caller, ActorId actor, int method) {
    count(new StopReport(loop.random().nextLong(), build, caller, actor, method, loop.wallMs()));
  }

  @Override
  public void filledHeap(String caller, ActorId actor, int method) {
    distress.noteFilledHeap(new StopReport(0, build, caller, actor, method, loop.wallMs()));
  }

  /** Any thread may use these. */
  public StuckRunReporter distressCalls() {
    return distress;
  }

  /** Bans a method of one actor for everybody, for a run that cost the node its last life. */
  public void condemnHere(ActorId actor, int method) {
    countStop(CallerNames.ANYONE, actor, method);
  }

  @Override
  public void offencesAbroad(byte[] offences) {
    if (keeper != null) {
      keeper.countFromAbroad(offences);
    }
  }

  static List<Address> hostsIn(Routes routes) {
    return IntStream.range(0, Limits.SHARDS)
        .mapToObj(routes::owner)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void count(StopReport offence) {
    if (unreported.size() == StopReportLog.MOST_OFFENCES) {
      unreported.removeFirst();
    }
    unreported.add(offence);
    log.add(offence);
    enforce();
    startReporting();
  }

  /** The bans that this host enforces, oldest first. Any thread may ask. */
  public List<Ban> bans() {
    return inForce.oldestFirst();
  }

  /**
   * Asks the keeper to lift a ban or {@link #ALL}. Repeat it until it returns that none is left.
   */
  public boolean release(String id) {
    tellKeeper(new QuarantineMessage.Release(id));
    return bans().stream().noneMatch(it -> id.equals(ALL) || id.equals(it.id()));
  }

  /** A ban in words, for an operator. */
  public String describe(Ban ban) {
    ActorType<?> type = catalog.type(ban.type());
    String typeName = nameOfType(ban.type());
    return "%s of %s, for %s"
        .formatted(
            type != null && type.method(ban.method()) instanceof ActorMethod it
                ? it.name()
                : "the deletion",
            ban.key() == null ? "every " + typeName : typeName + " '" + ban.key() + "'",
            ban.caller());
  }

  private String nameOfType(int id) {
    return catalog.type(id) instanceof ActorType<?> it ? it.name() : Integer.toHexString(id);
  }

  private void receive(Peer from, Input message) {
    switch (QuarantineMessage.read(message)) {
      case QuarantineMessage.Bans it -> adopt(it);
      case QuarantineMessage.Fatal it -> count(it.offence());
      case QuarantineMessage.Report it when keeper != null -> keeper.count(from, it.offences());
      case QuarantineMessage.Release it -> released(from, it);
      default -> {}
    }
  }

  /** A host that was paused reports a suspicion late, so it must pass the pardon on too. */
  private void released(Peer from, QuarantineMessage.Release release) {
    if (keeper != null) {
      keeper.release(from, release.id());
    }
    if (unreported.removeIf(
        it ->
            it.caller().equals(CallerNames.ANYONE_FOR_NOW)
                && distress.suspicionId(it.actor(), it.method()).equals(release.id()))) {
      tellKeeper(release);
    }
  }

  private void adopt(QuarantineMessage.Bans news) {
    unreported.removeIf(it -> news.counted().contains(it.id()));
    if (news.version() < heardVersion) {
      return;
    }
    heardVersion = news.version();
    List<Ban> bans = new ArrayList<>(news.bans());
    // The keeper cannot have lifted what it has not heard of.
    log.bans().stream().filter(it -> unreported.stream().anyMatch(it::covers)).forEach(bans::add);
    log.adopt(bans);
    enforce();
    if (!reporting && !inForce.isEmpty()) {
      reporting = true;
      loop.scheduleMs(REPORT_EVERY_MS, this::report);
    }
  }

  private void enforce() {
    BansInForce before = inForce;
    inForce = new BansInForce(build, log.bans());
    bans().stream()
        .filter(it -> !before.has(it))
        .forEach(it -> LOG.warn("Quarantined {}; see 'tern quarantine list'", describe(it)));
  }

  private void startReporting() {
    if (!reporting) {
      report();
    } else if (!unreported.isEmpty()) {
      tellKeeper(new QuarantineMessage.Report(List.copyOf(unreported)));
    }
  }

  /**
   * It goes on for as long as there is a ban, since the keeper does not announce the last's end.
   */
  private void report() {
    reporting = !inForce.isEmpty() || !unreported.isEmpty();
    if (reporting) {
      tellKeeper(new QuarantineMessage.Report(List.copyOf(unreported)));
      loop.scheduleMs(REPORT_EVERY_MS, this::report);
    }
  }

  private void tellKeeper(QuarantineMessage message) {
    if (routes.owner(BanRegistry.SHARD) instanceof Address owner) {
      network.peer(owner).send(message);
    }
  }
}
