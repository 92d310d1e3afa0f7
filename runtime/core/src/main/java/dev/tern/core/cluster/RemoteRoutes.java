package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.core.cluster.ClusterMessage.Ask;
import dev.tern.core.cluster.ClusterMessage.Report;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes for a loop that hosts nothing, such as a client's. It asks a few of the region's nodes in
 * turn, and each pushes changes for a while after being asked, so one that is paused or isolated
 * delays nothing. Construct it on its loop; it starts by itself.
 */
public final class RemoteRoutes extends ViewRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteRoutes.class);

  /** How many nodes are watched while all is well. */
  private static final int WATCHED = 3;

  private static final long REFRESH_MS = ViewSubscribers.WATCH_MS / (WATCHED + 1);
  private static final long SEARCH_MS = 200;
  private static final long DOUBT_GAP_MS = 100;

  /** Five seconds of them, which is longer than any failover. */
  private static final int DOUBTS_BEFORE_STARTING_OVER = 50;

  private static final int DOUBTS_BEFORE_ASKING_ELSEWHERE = 5;

  /**
   * A wall clock that leaps so far ahead may show a suspend, which the monotonic one has missed.
   */
  private static final long LEAP_MS = 30_000;

  private final Loop loop;
  private final Network network;
  private final List<Address> seeds;
  private final long watcher;
  private List<Address> nodes;

  /** The watched nodes are {@link #WATCHED} in a row from here. It moves on when they fail. */
  private int firstWatched;

  private int refreshes;
  private int doubts;
  private int sitesAsked;
  private int doubtsInARow;
  private int refreshesUnheard;
  private long doubtedAtMs = MembershipTimeouts.NEVER;
  private @Nullable Address unanswered;
  private boolean warnedOfStray;
  private final HeardTime date = new HeardTime();
  private boolean dateKnown;

  /** The wall clock less the monotonic one, when the date was last heard. */
  private long wallOffsetMs;

  private long wallReadAtMs = MembershipTimeouts.NEVER;

  /**
   * A store that has gone back gives its numbers out again, so the number at hand proves nothing.
   */
  private boolean startingOver;

  public RemoteRoutes(Loop loop, Network network, List<Address> seeds) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException(
          "No seeds were given. Name at least one node of the region.");
    }
    this.loop = loop;
    this.network = network;
    this.seeds = List.copyOf(seeds);
    this.nodes = this.seeds;
    this.watcher = loop.random().nextLong() | 1;
    this.firstWatched = loop.random().nextInt(1 << 20);
    network.listen(Protocol.CLUSTER, this::receive);
    network.onDisconnect(this::suspect);
    loop.execute(this::refresh);
  }

  @Override
  public void doubt(int shard) {
    suspect(owner(shard));
  }

  /** The wall clock is read once a millisecond at most. */
  @Override
  public long dateMs(long steadyMs) {
    if (steadyMs != wallReadAtMs) {
      wallReadAtMs = steadyMs;
      dateKnown &= loop.wallMs() - steadyMs - wallOffsetMs < LEAP_MS;
    }
    return dateKnown ? steadyMs + date.offsetMs() : 0;
  }

  /** Whether no node has answered, though each of those watched was asked. */
  public boolean isolated() {
    return refreshesUnheard > WATCHED;
  }

  /** Whether a message of the cluster protocol is the one that routes send, and so harmless. */
  public static boolean isQuestion(Input message) {
    return ClusterMessage.read(message) instanceof Ask;
  }

  /** A message as a client may be sent it. */
  public static Message withoutSecret(Message message) {
    if (!(message instanceof Report it && it.news().topology() instanceof Topology whole)) {
      return message;
    }
    Topology shown =
        new Topology(
            whole.version(), whole.regions(), whole.schemas().withoutSecret(), whole.ancestry());
    return new Report(
        it.from(),
        it.office(),
        it.officeAgeMs(),
        it.outOfTouchMs(),
        it.servedMs(),
        it.watchersWaitMs(),
        it.topologyVersion(),
        it.assignmentNumber(),
        it.clearedInMs(),
        new ViewUpdate(shown, it.news().assignment()),
        it.abroad(),
        ClusterMessage.Lease.NONE,
        it.clock());
  }

  /** Asks the next node but the suspect, going round them all for as long as doubts keep coming. */
  private void suspect(@Nullable Address suspect) {
    if (loop.millis() - doubtedAtMs < DOUBT_GAP_MS) {
      return;
    }
    if (loop.millis() - doubtedAtMs > REFRESH_MS) {
      doubts = 0;
      doubtsInARow = 0;
    }
    doubtedAtMs = loop.millis();
    startingOver |= ++doubtsInARow % DOUBTS_BEFORE_STARTING_OVER == 0;
    Address node = node(doubts++);
    ask(suspect != null && Member.sameProcess(node, suspect) ? node(doubts++) : node);
    if (doubtsInARow % DOUBTS_BEFORE_ASKING_ELSEWHERE == 0) {
      askNextSite();
    }
  }

  /**
   * Asks where the region would be if it had been promoted. Its hosts then share the ports of
   * another region's nodes, which is most likely the standby last heard of.
   */
  private void askNextSite() {
    Standby plan = topology().standby(region());
    if (plan.phase() == Standby.Phase.OFF) {
      return;
    }
    int[] others = topology().othersThan(region());
    int turn = sitesAsked++;
    int site =
        turn % 2 == 0 || others.length == 0 ? plan.region() : others[turn / 2 % others.length];
    if (topology().region(site) instanceof Topology.Region there
        && topology().region(region()) instanceof Topology.Region own
        && !there.seeds().isEmpty()) {
      Address seed = there.seeds().get(loop.random().nextInt(there.seeds().size()));
      ask(new Address(own.name(), seed.host(), seed.port(), seed.endpoint()));
    }
  }

  private void refresh() {
    refreshesUnheard++;
    if (unanswered != null) {
      firstWatched++;
    }
    if (region() == 0) {
      watchAll();
      unanswered = node(0);
    } else {
      refreshes = (refreshes + 1) % WATCHED;
      unanswered = node(refreshes);
      ask(unanswered);
    }
    if (refreshesUnheard > 1) {
      askNextSite();
    }
    loop.scheduleMs(region() == 0 ? SEARCH_MS : REFRESH_MS, this::refresh);
  }

  private void watchAll() {
    for (int i = 0; i < Math.min(WATCHED, nodes.size()); i++) {
      ask(node(i));
    }
  }

  private Address node(int offset) {
    return nodes.get(Math.floorMod(firstWatched + offset, nodes.size()));
  }

  private void ask(Address node) {
    ViewVersion known =
        startingOver ? new ViewVersion(region(), 0, topology().version()) : chart.known();
    network.peer(node).send(new Ask(watcher, known));
  }

  private void receive(Peer from, Input in) {
    if (ClusterMessage.read(in) instanceof Report report && isOfOwnRegion(report.from())) {
      refreshesUnheard = 0;
      if (report.clock() instanceof ClockReading theirs) {
        long steadyMs = loop.millis();
        date.hear(theirs.dateMs(), steadyMs);
        wallOffsetMs = loop.wallMs() - steadyMs;
        dateKnown = true;
      }
      if (unanswered != null && Member.sameProcess(unanswered, report.from())) {
        unanswered = null;
      }
      chart.learn(report.news());
      if (startingOver && report.news().assignment() instanceof Assignment theirs) {
        startingOver = false;
        if (report.office() != null) {
          chart.replace(theirs);
        }
      }
    }
  }

  /**
   * Order, tentative views and receipts hold within one region, so a stray seed must not lead away
   * from it. It is known by its name, which it keeps if it leaves and joins again.
   */
  private boolean isOfOwnRegion(Address node) {
    String own =
        topology().region(region()) instanceof Topology.Region it
            ? it.name()
            : seeds.getFirst().region();
    if (own.isEmpty() || own.equals(node.region())) {
      return true;
    }
    if (!warnedOfStray) {
      warnedOfStray = true;
      LOG.warn("{} is not of region {}, and is ignored; give seeds of one region only", node, own);
    }
    return false;
  }

  @Override
  void chartChanged(ViewVersion before) {
    // Seeds stay on the list, in case every member is one day replaced at once.
    List<Address> members = chart.assignment().processes();
    Stream<Address> others =
        seeds.stream()
            .filter(seed -> members.stream().noneMatch(it -> Member.sameProcess(it, seed)));
    List<Address> now = Stream.concat(members.stream(), others).toList();
    if (!now.equals(nodes) || before.region() != region()) {
      nodes = now;
      watchAll();
    }
  }
}
