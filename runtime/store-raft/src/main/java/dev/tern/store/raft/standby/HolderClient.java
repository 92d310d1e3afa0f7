package dev.tern.store.raft.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.core.standby.WayToHolder;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * One loop's way to the groups of guest stores. Each entry is sent once, to the node that last took
 * one for its group. A failure fails all that are under way there, and the next goes elsewhere. So
 * does the word of a {@link GuestLeaderSearch} that another node leads.
 */
public final class HolderClient {
  private static final long TICK_MS = 100;
  private static final long LEAST_BYTES_A_MS = 2 << 10;

  private record Target(GuestId guest, int holder, int group) {}

  private record Sent(Route route, Consumer<Result<Input>> done) {}

  private static final class Route {
    /** The first is being tried. */
    final SequencedSet<Address> nodes = new LinkedHashSet<>();

    final GuestLeaderSearch search;
    DiskRoom room = DiskRoom.AMPLE;

    /** Whether the nodes hold the group, and do not pass its entries on. */
    boolean direct;

    int owed;
    long heardAtMs;
    long unansweredBytes;

    Route(Target target) {
      search = new GuestLeaderSearch(target.guest(), target.group());
    }
  }

  private final Loop loop;
  private final Network network;
  private final long patienceMs;
  private final Map<Target, Route> routes = new HashMap<>();
  private final Map<Long, Sent> sent = new LinkedHashMap<>();
  private final Map<Integer, WayToHolder> ways = new HashMap<>();
  private long nextId;
  private boolean ticking;

  /** A node that owes an answer is given up after a silence of {@code patienceMs}. */
  HolderClient(Loop loop, Network network, long patienceMs) {
    this.loop = loop;
    this.network = network;
    this.patienceMs = patienceMs;
    network.onDisconnect(this::disconnected);
  }

  /** For a loop that does nothing else with the STANDBY protocol, which this takes over. */
  public static HolderClient on(Loop loop, Network network, long patienceMs) {
    HolderClient client = new HolderClient(loop, network, patienceMs);
    network.listen(
        Protocol.STANDBY,
        (_, message) -> {
          if (HolderMessage.read(message) instanceof HolderMessage.Logged answer) {
            client.receive(answer);
          }
        });
    return client;
  }

  /** The way to the holders that a topology names for a region. */
  public HolderLink link(Supplier<Topology> topology, int region) {
    return new HolderLink(this, topology, region, topology.get().standby(region));
  }

  /** The nodes of a holder to which it sends at present. */
  public List<Address> nodesInUse(int holder) {
    return routes.entrySet().stream()
        .filter(it -> it.getKey().holder() == holder)
        .flatMap(it -> it.getValue().nodes.stream().limit(1))
        .toList();
  }

  void send(
      GuestId guest,
      Topology.Region holder,
      int group,
      Consumer<Output> entry,
      Consumer<Result<Input>> done) {
    Route route = routeTo(guest, holder, group);
    route.direct = true;
    route.search.waiting(loop.millis());
    Consumer<Output> counted =
        out -> {
          int before = out.size();
          entry.accept(out);
          route.unansweredBytes = Math.max(route.unansweredBytes, out.size() - before);
        };
    send(route, id -> new HolderMessage.ToLog(id, guest, group, counted), done);
  }

  DiskRoom roomAt(GuestId guest, int holder, int group) {
    return routes.get(new Target(guest, holder, group)) instanceof Route it
        ? it.room
        : DiskRoom.AMPLE;
  }

  WayToHolder wayTo(int holder) {
    return ways.computeIfAbsent(holder, _ -> new WayToHolder(loop::millis));
  }

  /** As {@link #send}, by way of a node of another region. */
  void sendThrough(
      Topology.Region other,
      GuestId guest,
      int holder,
      int group,
      Consumer<Output> entry,
      Consumer<Result<Input>> done) {
    Route route = routeTo(guest, other, group);
    Output out = new Output();
    entry.accept(out);
    route.unansweredBytes = Math.max(route.unansweredBytes, out.size());
    send(
        route,
        id ->
            new HolderMessage.PassOn(
                holder, new HolderMessage.Arrived(id, guest, group, out.toBytes())),
        done);
  }

  /** Serves {@link #sendThrough}. */
  void passOn(Topology.Region holder, HolderMessage.ToLog request, Consumer<ReplicaReply> answer) {
    send(
        request.guest(),
        holder,
        request.group(),
        request.entry(),
        result ->
            answer.accept(
                switch (result) {
                  case Result.Ok<Input>(Input in) ->
                      new ReplicaReply(request.id(), Verdict.DONE, in.readRaw(in.remaining()));
                  case Result.Failed<Input>(String reason, boolean forGood) ->
                      ReplicaReply.refusal(
                          request.id(), forGood ? Verdict.NEVER : Verdict.LATER, reason);
                }));
  }

  /** Sends them to the node that last took an entry for their group, if there is one. */
  void tell(int holder, HolderMessage.Notices notices) {
    if (routes.get(new Target(notices.guest(), holder, notices.group())) instanceof Route route
        && !route.nodes.isEmpty()) {
      network.peer(route.nodes.getFirst()).send(notices);
    }
  }

  /** Asks the node that last took an entry for a group. */
  void askObjection(
      GuestId guest, Topology.Region holder, int group, Consumer<Result<Input>> done) {
    send(routeTo(guest, holder, group), HolderMessage.AskObjection::new, done);
  }

  private Route routeTo(GuestId guest, Topology.Region holder, int group) {
    Route route = routes.computeIfAbsent(new Target(guest, holder.id(), group), Route::new);
    if (route.nodes.isEmpty()) {
      route.nodes.addAll(standbyLoops(holder.seeds()));
      route.search.learn(standbyLoops(holder.seeds()));
    }
    return route;
  }

  private void send(
      Route route, LongFunction<HolderMessage> request, Consumer<Result<Input>> done) {
    long id = nextId++;
    if (route.nodes.isEmpty() || !network.peer(route.nodes.getFirst()).send(request.apply(id))) {
      if (route.owed == 0) {
        giveUp(route, "");
      }
      loop.execute(() -> done.accept(new Result.Failed<>("no connection takes the request")));
      return;
    }
    if (route.owed++ == 0) {
      route.heardAtMs = loop.millis();
    }
    sent.put(id, new Sent(route, done));
    keepTicking();
  }

  void receive(HolderMessage.Logged answer) {
    ReplicaReply reply = answer.reply();
    if (!(sent.get(reply.id()) instanceof Sent(Route route, Consumer<Result<Input>> done))) {
      routes.values().forEach(it -> takeFinding(it, answer));
      return;
    }
    if (reply.verdict() == Verdict.ELSEWHERE) {
      giveUp(route, reply.reason());
      List<Address> others = standbyLoops(answer.others());
      route.search.learn(others);
      // A lone node is the leader. Several go last, so that none is passed over for ever.
      others.forEach(others.size() == 1 ? route.nodes::addFirst : route.nodes::add);
      return;
    }
    sent.remove(reply.id());
    route.room = answer.room();
    route.heardAtMs = loop.millis();
    route.search.end();
    if (--route.owed == 0) {
      route.unansweredBytes = 0;
    } else if (route.direct) {
      route.search.waiting(loop.millis());
    }
    done.accept(
        reply.verdict() == Verdict.DONE
            ? new Result.Ok<>(new Input(reply.body()))
            : new Result.Failed<>(reply.reason(), reply.verdict() == Verdict.NEVER));
  }

  private void takeFinding(Route route, HolderMessage.Logged answer) {
    if (route.search.answered(answer.reply().id()) instanceof Address node) {
      route.search.learn(standbyLoops(answer.others()));
      if (answer.reply().verdict() == Verdict.DONE) {
        route.search.end();
        if (!route.nodes.isEmpty() && !route.nodes.getFirst().equals(node)) {
          giveUp(route, "another node leads now");
        }
        route.nodes.addFirst(node);
      }
    }
  }

  private static List<Address> standbyLoops(List<Address> nodes) {
    return nodes.stream().map(it -> it.withEndpoint(StandbyAgent.ENDPOINT)).toList();
  }

  private void keepTicking() {
    if (!ticking && !sent.isEmpty()) {
      ticking = true;
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    for (Route route : routes.values()) {
      if (route.owed > 0
          && loop.millis() - route.heardAtMs
              > patienceMs + route.unansweredBytes / LEAST_BYTES_A_MS) {
        giveUp(route, "it is silent");
      } else if (route.owed > 0) {
        route.search.askAround(route.nodes.getFirst(), network, () -> nextId++, loop.millis());
      }
    }
    keepTicking();
  }

  private void disconnected(Address node) {
    for (Route route : routes.values()) {
      if (route.owed > 0 && route.nodes.getFirst().equals(node)) {
        giveUp(route, "the connection failed");
      }
    }
  }

  private void giveUp(Route route, String why) {
    if (route.nodes.isEmpty()) {
      return;
    }
    Result<Input> failure = new Result.Failed<>(route.nodes.removeFirst().node() + ": " + why);
    route.owed = 0;
    route.unansweredBytes = 0;
    for (Iterator<Sent> all = sent.values().iterator(); all.hasNext(); ) {
      Sent request = all.next();
      if (request.route().equals(route)) {
        all.remove();
        loop.execute(() -> request.done().accept(failure));
      }
    }
  }
}
