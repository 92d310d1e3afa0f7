package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.core.standby.Shipper;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.StoredNotice;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's standby loop. It runs a {@link Shipper} for each group that the node leads, and takes in
 * what other regions ship. Its methods may be called from any thread.
 */
public final class StandbyAgent implements AutoCloseable {
  public static final int ENDPOINT = 1100;

  private static final long PATIENCE_MS = 2500;
  private static final long ROUND_MS = 1000;

  /**
   * One span leaves in each such stretch of the wall clock. Each costs a sync on three disks, and a
   * turn of every host. An output waits for the last of all groups, so they ship in step.
   */
  private static final long SPAN_GAP_MS = 40;

  /** {@link Shipper#progress} or {@link Shipper#await}. */
  public interface Question {
    void put(Shipper to, Consumer<ShippingProgress> answer);
  }

  private record Shipment(LedGroup group, long revision, LeadersLog log, Shipper shipper) {
    void close() {
      shipper.close();
      log.close();
    }
  }

  private record GuestGroup(GuestId guest, int group) {}

  private final Loop loop;
  private final Network network;
  private final GuestDesk desk;
  private final HolderClient holders;
  private final Executor reader;
  private final Map<Integer, Shipment> shipments = new TreeMap<>();
  private final Map<Integer, Long> keepFrom = new ConcurrentHashMap<>();
  private final Map<GuestGroup, ArrivedNotices> notices = new HashMap<>();
  private final AtomicBoolean gathering = new AtomicBoolean();
  private List<LedGroup> led = List.of();
  private volatile Topology topology = Topology.EMPTY;
  private volatile int region;
  private volatile long nextSpanAtMs;
  private volatile Standby plan = Standby.NEVER;
  private volatile Map<Integer, ShippingProgress> progress = Map.of();
  private volatile Runnable onPlan = () -> {};
  private volatile Consumer<LogVector> onStored = _ -> {};

  /** Takes over the STANDBY protocol of the loop, which is that of {@link #ENDPOINT}. */
  public StandbyAgent(Loop loop, Network network, GuestDesk desk) {
    this(
        loop,
        network,
        desk,
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("tern-standby-fill").daemon().factory()));
  }

  /** {@code reader} runs what waits for the tables. */
  public StandbyAgent(Loop loop, Network network, GuestDesk desk, Executor reader) {
    this.reader = reader;
    this.loop = loop;
    this.network = network;
    this.desk = desk;
    nextSpanAtMs = loop.millis();
    holders = new HolderClient(loop, network, PATIENCE_MS);
    network.listen(Protocol.STANDBY, this::receive);
    loop.execute(this::round);
  }

  /**
   * Gives it the latest topology.
   *
   * @param own this node's region
   * @param siteTerm that of this node's disks. An old site ships nothing.
   */
  public void follow(Topology latest, int own, int siteTerm) {
    loop.execute(
        () -> {
          topology = latest;
          region = own;
          plan = latest.standby(own).siteTerm() == siteTerm ? latest.standby(own) : Standby.NEVER;
          renew();
          onPlan.run();
        });
  }

  /** The latest that it has been given. */
  public Topology topology() {
    return topology;
  }

  /** The id of this node's region, or 0 if it has not been told. */
  public int region() {
    return region;
  }

  /** The plan for this node's region. */
  public Standby plan() {
    return plan;
  }

  /** Sets who hears that the plan may have changed. */
  public void onPlan(Runnable listener) {
    onPlan = listener;
  }

  /** Says which groups this node leads. */
  public void lead(List<LedGroup> groups) {
    loop.execute(
        () -> {
          led = groups;
          renew();
        });
  }

  /** Says that a log has grown. */
  public void grew() {
    if (plan.region() != 0 && gathering.compareAndSet(false, true)) {
      loop.scheduleMs(
          Math.max(0, nextSpanAtMs - loop.millis()),
          () -> {
            nextSpanAtMs = loop.millis() + SPAN_GAP_MS - Math.floorMod(loop.wallMs(), SPAN_GAP_MS);
            gathering.set(false);
            shipments.values().forEach(it -> it.shipper().grew());
          });
    }
  }

  /** Sets the way to the gatherer's {@link #learn}. */
  public void onStored(Consumer<LogVector> listener) {
    onStored = listener;
  }

  /** As {@link Shipper#learn}, if the gatherer's group is being shipped from here. */
  public void learn(LogVector stored) {
    loop.execute(
        () -> {
          if (shipments.get(Shipping.GATHERER) instanceof Shipment it) {
            it.shipper().learn(stored);
          }
        });
  }

  /** The answer is null if the group is not being shipped from here. */
  public void ask(int group, Question question, Consumer<@Nullable ShippingProgress> answer) {
    loop.execute(
        () -> {
          if (shipments.get(group) instanceof Shipment it) {
            question.put(it.shipper(), answer);
          } else {
            answer.accept(null);
          }
        });
  }

  /** As {@link Shipper#hurry}, if the group is being shipped from here. */
  public void hurry(int group, StoredNotice notice) {
    loop.execute(
        () -> {
          if (shipments.get(group) instanceof Shipment it) {
            it.shipper().hurry(notice);
          }
        });
  }

  /** Whether the standby answers that it holds a group, of any leader, as far as a vector names. */
  public void askStandby(int group, LogVector reached, Consumer<Boolean> answer) {
    loop.execute(
        () -> {
          if (plan.region() == 0 || plan.term() < reached.term()) {
            answer.accept(false);
            return;
          }
          holders
              .link(() -> topology, region)
              .request(
                  plan.region(),
                  group,
                  new StandbyRequest.Ask(),
                  result ->
                      answer.accept(
                          result instanceof Result.Ok<StandbyReply>(StandbyReply it)
                              && it.header().role() == StandbyHeader.Role.STANDBY
                              && it.header().through().position() >= reached.position(group)));
        });
  }

  /** Of each group that this node leads, as of a second ago. */
  public Map<Integer, ShippingProgress> progress() {
    return progress;
  }

  /** The first entry of a group that its standby may still need. */
  public long neededFrom(int group) {
    return plan.region() == 0 ? Long.MAX_VALUE : keepFrom.getOrDefault(group, 0L);
  }

  /** Call it once the loop has ended. */
  @Override
  public void close() {
    if (reader instanceof ExecutorService pool) {
      pool.shutdown();
    }
  }

  private void renew() {
    Map<Integer, Shipment> former = new HashMap<>(shipments);
    shipments.clear();
    for (LedGroup group : plan.phase() == Standby.Phase.OFF ? List.<LedGroup>of() : led) {
      if (former.get(group.group()) instanceof Shipment it
          && it.revision() == plan.revision()
          && it.group().log().term() == group.log().term()
          && it.group().machine().equals(group.machine())) {
        shipments.put(group.group(), it);
        former.remove(group.group());
      } else {
        HolderLink link = holders.link(() -> topology, region);
        LeadersLog log = new LeadersLog(loop, group, link, reader);
        Shipper shipper = new Shipper(loop, group.group(), plan, log, link);
        shipper.onStored(stored -> onStored.accept(stored));
        shipments.put(group.group(), new Shipment(group, plan.revision(), log, shipper));
      }
    }
    former.values().forEach(Shipment::close);
  }

  private void round() {
    loop.scheduleMs(ROUND_MS, this::round);
    notices.values().removeIf(it -> loop.millis() - it.usedAtMs() > PATIENCE_MS);
    Map<Integer, ShippingProgress> latest = new TreeMap<>();
    for (LedGroup group : led) {
      if (shipments.get(group.group()) instanceof Shipment it) {
        latest.put(group.group(), it.shipper().progress());
        long needed = it.shipper().neededAfter(it.log().neededByFill());
        if (needed > 0) {
          HolderMessage keep = new HolderMessage.KeepLog(group.group(), needed);
          group.members().forEach(member -> network.peer(member.withEndpoint(ENDPOINT)).send(keep));
        }
      }
    }
    progress = latest;
  }

  private ArrivedNotices noticesOf(GuestId guest, int group) {
    return notices.computeIfAbsent(
        new GuestGroup(guest, group), _ -> new ArrivedNotices(group, network));
  }

  private void log(Peer from, HolderMessage.Arrived it) {
    desk.log(
        it.guest(),
        it.group(),
        it.id(),
        it.entry(),
        (reply, others, room) ->
            loop.execute(
                () -> {
                  from.send(new HolderMessage.Logged(reply, others, room));
                  if (reply.verdict() == ReplicaReply.Verdict.DONE
                      && StandbyEntries.isRequest(it.entry())) {
                    StandbyHeader header = StandbyHeader.read(new Input(reply.body()));
                    noticesOf(it.guest(), it.group()).answered(header, loop.millis());
                  }
                }));
  }

  private void receive(Peer from, Input message) {
    switch (HolderMessage.read(message)) {
      case HolderMessage.Arrived it -> log(from, it);
      case HolderMessage.AskObjection it -> {
        byte[] objection = new Output().writeString(desk.objectionToHosting()).toBytes();
        ReplicaReply reply = new ReplicaReply(it.id(), ReplicaReply.Verdict.DONE, objection);
        from.send(new HolderMessage.Logged(reply));
      }
      case HolderMessage.PassOn it -> {
        if (topology.region(it.holder()) instanceof Topology.Region holder) {
          holders.passOn(
              holder, it.request().asSent(), reply -> from.send(new HolderMessage.Logged(reply)));
        }
      }
      case HolderMessage.Notices it ->
          noticesOf(it.guest(), it.group()).add(it.notices(), loop.millis());
      case HolderMessage.Logged it -> holders.receive(it);
      case HolderMessage.KeepLog it -> keepFrom.put(it.group(), it.fromIndex());
      case HolderMessage.ToLog _ -> {} // It is read as Arrived.
    }
  }
}
