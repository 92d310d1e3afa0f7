package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one port, by client. Nobody is limited while there is room. Once there is
 * none, a newcomer still gets in, and the client that has most connections loses its oldest. Any
 * thread may use it.
 */
public final class ConnectionLimiter {
  /** What a connection can be made to hold before its first request: half a record, and headers. */
  private static final int CONNECTION_BYTES = 64 << 10;

  /**
   * Whose a connection is.
   *
   * @param name the subject of a token, or else an IP address
   * @param served false until it has made a request, so that idlers go before their neighbours
   */
  public record Client(String name, boolean served) {
    private static final String SUBJECT = "subject ";

    public static Client strangerAt(Channel channel) {
      return new Client(addressOf(channel), false);
    }

    /** The subject is empty where no token is asked for. */
    public static Client servedAs(String subject, Channel channel) {
      return new Client(subject.isEmpty() ? addressOf(channel) : SUBJECT + subject, true);
    }

    private boolean isSubject() {
      return name.startsWith(SUBJECT);
    }

    private static String addressOf(Channel channel) {
      return channel.remoteAddress() instanceof InetSocketAddress it ? nameOf(it.getAddress()) : "";
    }

    /** Whoever has one IPv6 address has its whole /64. */
    static String nameOf(InetAddress address) {
      return address instanceof Inet6Address
          ? NetUtil.bytesToIpAddress(Arrays.copyOf(Arrays.copyOf(address.getAddress(), 8), 16))
              + "/64"
          : address.getHostAddress();
    }
  }

  private final int most;
  private final Map<Channel, Client> clients = new HashMap<>();
  private final Map<Client, SequencedSet<Channel>> channels = new HashMap<>();

  /** By how many connections they have, so that a full port need not walk all its clients. */
  private final NavigableMap<Integer, SequencedSet<Client>> byCount = new TreeMap<>();

  public ConnectionLimiter(int most) {
    this.most = most;
  }

  /** A crowd that cannot take more than about a quarter of the heap. */
  public static ConnectionLimiter ofAtMost(int connections) {
    long affordable = Runtime.getRuntime().maxMemory() / 4 / CONNECTION_BYTES;
    return new ConnectionLimiter((int) Math.min(Math.max(affordable, 2048), connections));
  }

  /** Counts a channel that belongs to a loop, until it closes. */
  public void enter(Channel channel) {
    follow(channel, add(channel, Client.strangerAt(channel)));
  }

  /**
   * The same for a channel that is meant to last, whose client would come straight back if it were
   * displaced. Without room, it gets in only if some client has two more than its own.
   */
  public boolean tryEnter(Channel channel, Client client) {
    Channel displaced;
    synchronized (this) {
      if (room() <= 0 && byCount.lastKey() < connectionsOf(client) + 2) {
        return false;
      }
      displaced = add(channel, client);
    }
    follow(channel, displaced);
    return true;
  }

  /** Whether a subject with no connection yet would get in by {@link #tryEnter}. */
  public synchronized boolean takesNewSubjects() {
    return room() > 0
        || (byCount.lastKey() > 1 && byCount.lastEntry().getValue().getFirst().isSubject());
  }

  private void follow(Channel channel, @Nullable Channel displaced) {
    channel.closeFuture().addListener(_ -> exempt(channel));
    if (displaced != null) {
      displaced.close();
    }
  }

  private synchronized @Nullable Channel add(Channel channel, Client client) {
    Channel displaced = null;
    if (clients.size() >= most) {
      Client greediest = byCount.lastEntry().getValue().getFirst();
      displaced = Objects.requireNonNull(channels.get(greediest)).getFirst();
      exempt(displaced);
    }
    put(channel, client);
    return displaced;
  }

  /** How many more it can take before one is displaced. */
  public synchronized int room() {
    return most - clients.size();
  }

  /** Says whose a channel turned out to be. */
  public synchronized void identify(Channel channel, Client client) {
    if (clients.containsKey(channel)) {
      exempt(channel);
      put(channel, client);
    }
  }

  /** Stops counting a channel, which is then never displaced. */
  public synchronized void exempt(Channel channel) {
    Client client = clients.remove(channel);
    if (client != null) {
      channels.computeIfPresent(
          client, (_, own) -> own.remove(channel) && own.isEmpty() ? null : own);
      recount(client, -1);
    }
  }

  synchronized int connectionsOf(Client client) {
    return channels.get(client) instanceof SequencedSet<Channel> own ? own.size() : 0;
  }

  private void put(Channel channel, Client client) {
    clients.put(channel, client);
    channels.computeIfAbsent(client, _ -> LinkedHashSet.newLinkedHashSet(1)).add(channel);
    recount(client, 1);
  }

  private void recount(Client client, int change) {
    int count = connectionsOf(client);
    byCount.computeIfPresent(
        count - change, (_, peers) -> peers.remove(client) && peers.isEmpty() ? null : peers);
    if (count > 0) {
      byCount.computeIfAbsent(count, _ -> new LinkedHashSet<>()).add(client);
    }
  }
}
