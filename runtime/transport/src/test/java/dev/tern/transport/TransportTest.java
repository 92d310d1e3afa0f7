package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TransportTest {
  private static final TransportSettings EAST = TransportSettings.of("test", "east");
  private static final TransportSettings WEST = TransportSettings.of("test", "west");

  private final List<Transport> transports = new ArrayList<>();

  @AfterEach
  void closeAll() {
    transports.forEach(Transport::close);
  }

  private Transport node(TransportSettings settings, int port) {
    transports.add(Transport.listening(settings, "127.0.0.1", port));
    return transports.getLast();
  }

  private Party server(TransportSettings settings) {
    return new Party(node(settings, 0).endpoint(0));
  }

  private Party client(TransportSettings settings) {
    transports.add(Transport.client(settings));
    return new Party(transports.getLast().endpoint(0));
  }

  private static long writes(Party party, String region) {
    return party
        .endpoint
        .submit(() -> party.endpoint.transport().traffic().with(region).writes().sum())
        .join();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachEndpointBehindAPortGetsItsOwnMessagesAndCanAnswer(boolean epoll) throws Exception {
    TransportSettings settings = epoll ? EAST : EAST.withoutEpoll();
    Transport node = node(settings, 0);
    Party first = new Party(node.endpoint(0));
    Party second = new Party(node.endpoint(1000));
    Party client = client(settings);

    client.send(node.address(0), "for the first");
    client.send(node.address(1000), "for the second", "ping");

    assertThat(first.next()).isEqualTo("for the first");
    assertThat(second.next()).isEqualTo("for the second");
    assertThat(client.next()).isEqualTo("pong");
  }

  @Test
  void socketsThatAreAlwaysReadyDoNotStarveTheTasks() {
    Endpoint server = node(EAST, 0).endpoint(0);
    Party client = client(EAST);
    int tasks = 4000;
    AtomicInteger reads = new AtomicInteger();
    CompletableFuture<Integer> readsMeanwhile = new CompletableFuture<>();
    server.listen(
        Protocol.CALL,
        (_, in) -> {
          in.readString();
          if (reads.getAndIncrement() == 0) {
            IntStream.range(0, tasks).forEach(_ -> server.execute(() -> workForUs(50)));
            server.execute(() -> readsMeanwhile.complete(reads.get()));
          }
          if (!readsMeanwhile.isDone()) {
            client.send(server.address(), "more");
            workForUs(100_000);
          }
        });

    client.send(server.address(), "first");

    // The tasks are worth two reads. Given only a slice after each, they would sit out sixty.
    assertThat(readsMeanwhile.join()).isLessThan(30);
  }

  private static void workForUs(long us) {
    for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < us * 1000; ) {
      Thread.onSpinWait();
    }
  }

  @Test
  void theMessagesOfATurnLeaveInOrderInOneWrite() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST);
    String[] texts = IntStream.range(0, 100_000).mapToObj(i -> "n" + i).toArray(String[]::new);

    client.send(server.endpoint.address(), texts);

    for (String text : texts) {
      assertThat(server.next()).isEqualTo(text);
    }
    assertThat(writes(client, "east")).isEqualTo(1);
  }

  @Test
  void aPatientMessageLeavesWithTheNextOrElseByItself() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST);
    client.reach(server.endpoint.address());
    Peer peer = client.endpoint.peer(server.endpoint.address());
    long before = writes(client, "east");

    client.endpoint.execute(
        () -> {
          // Set first, so that it is due before the patience ends, however slow this turn is.
          client.endpoint.schedule(1_000_000, () -> peer.send(new Note("second")));
          peer.send(new PatientNote("first"));
        });

    assertThat(List.of(server.next(), server.next())).containsExactly("first", "second");
    assertThat(writes(client, "east")).isEqualTo(before + 1);
    client.endpoint.execute(() -> peer.send(new PatientNote("alone")));
    assertThat(server.next()).isEqualTo("alone");
  }

  private record PatientNote(String text) implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.CALL;
    }

    @Override
    public void write(Output out) {
      out.writeString(text);
    }

    @Override
    public boolean patient() {
      return true;
    }
  }

  @Test
  void aLingeringEndpointJoinsSeveralTurnsInOneWrite() throws Exception {
    Party server = server(EAST);
    transports.add(Transport.client(EAST));
    Party client = new Party(transports.getLast().endpoint(0, 2_000_000_000L));
    client.send(server.endpoint.address(), "opening");
    server.next();

    for (int turn = 0; turn < 10; turn++) {
      client.send(server.endpoint.address(), "n" + turn);
      Thread.sleep(1);
    }

    for (int turn = 0; turn < 10; turn++) {
      assertThat(server.next()).isEqualTo("n" + turn);
    }
    assertThat(writes(client, "east")).isLessThanOrEqualTo(3);
  }

  @Test
  void endpointsOfOneTransportTalkWithoutSockets() throws Exception {
    Transport node = node(EAST, 0);
    Party first = new Party(node.endpoint(0));
    Party second = new Party(node.endpoint(1));

    first.send(node.address(0), "to myself");
    assertThat(first.next()).isEqualTo("to myself");
    second.send(node.address(0), "ping");
    assertThat(second.next()).isEqualTo("pong");
    assertThat(node.traffic().byRegion()).isEmpty();
  }

  @Test
  void theLargestMessagePassesAndALargerOneIsRefusedWhole() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST);
    Address to = server.endpoint.address();
    String largest = "x".repeat(Limits.MESSAGE_BYTES - 4);

    assertThatThrownBy(() -> client.send(to, largest + "x")).hasMessageContaining("over the limit");
    client.send(to, largest);

    assertThat(server.next().length()).isEqualTo(largest.length());
  }

  @Test
  void aPeerThatStopsReadingFillsABoundedQueueAndThenLosesNothingThatWasQueued() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST.withQueueBytes(1 << 20));
    Address to = server.endpoint.address();
    client.reach(to);
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    server.endpoint.execute(thaw::join);

    int queued = 0;
    while (client.send(to, "x".repeat(100_000))) {
      assertThat(++queued).isLessThan(1000);
    }
    Thread.sleep(2500); // long enough for the silence to be suspected
    thaw.complete(null);

    for (int i = 0; i < queued; i++) {
      assertThat(server.next()).hasSize(100_000);
    }
    assertThat(client.disconnects).isEmpty();
  }

  /** A connection that has been read from goes past Netty, until its socket is full. */
  @Test
  void writesThatTheSocketTakesOnlyInPartStayWholeAndInOrder() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST);
    client.send(server.endpoint.address(), "ping");
    assertThat(client.next()).isEqualTo("pong");
    CompletableFuture<Void> sent = new CompletableFuture<>();
    server.endpoint.execute(sent::join);
    List<String> texts = IntStream.range(0, 100).mapToObj(it -> it + "x".repeat(100_001)).toList();

    for (String text : texts) {
      client.send(server.endpoint.address(), text);
      CompletableFuture<Void> flushed = new CompletableFuture<>();
      client.endpoint.scheduleMs(1, () -> flushed.complete(null));
      flushed.join();
    }
    // The socket has room again before Netty knows of it.
    CompletableFuture<Void> firstHeard = new CompletableFuture<>();
    client.endpoint.execute(
        () -> {
          sent.complete(null);
          firstHeard.join();
          workForUs(200_000);
          client.endpoint.peer(server.endpoint.address()).send(new Note("last"));
        });

    for (String text : texts) {
      String heard = server.next();
      firstHeard.complete(null);
      assertThat(heard).isEqualTo(text);
    }
    assertThat(server.next()).isEqualTo("last");
  }

  @Test
  void aFailingReceiverOrTaskDisturbsNothingElse() throws Exception {
    Party server = server(EAST);
    server.endpoint.execute(
        () -> {
          throw new AssertionError("as planned");
        });

    client(EAST).send(server.endpoint.address(), "throw", "after");

    assertThat(server.next()).isEqualTo("after");
  }

  @Test
  void aMalformedMessageDropsTheConnectionAndTheNextSendMakesANewOne() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST);

    client.send(server.endpoint.address(), "malformed", "after");

    assertThat(Party.next(client.disconnects)).isEqualTo(server.endpoint.address());
    client.reach(server.endpoint.address());
    assertThat(server.heard).isEmpty();
  }

  @Test
  void aRestartedNodeIsReportedAndThenReachedAgain() throws Exception {
    Transport node = node(EAST, 0);
    Address address = new Party(node.endpoint(0)).endpoint.address();
    Party client = client(EAST);
    client.reach(address);

    node.close();
    assertThat(Party.next(client.disconnects)).isEqualTo(address);
    client.send(address, "declined");
    assertThat(Party.next(client.disconnects)).isEqualTo(address);

    Party _ = new Party(node(EAST, address.port()).endpoint(0));
    client.reach(address);
  }

  @Test
  void aNodeOfAnotherFoundingOfTheClusterOrOfTheRegionsStoreIsDeclined() throws Exception {
    Party server = server(EAST.withIds(() -> new NodeIds(1, 10, 1000)));
    Address address = server.endpoint.address();

    for (NodeIds foreign : List.of(new NodeIds(2, 10, 1000), new NodeIds(1, 11, 1000))) {
      Party stranger = client(EAST.withIds(() -> foreign));
      stranger.send(address, "foreign");
      assertThat(Party.next(stranger.disconnects)).isEqualTo(address);
    }
    client(EAST.withIds(() -> new NodeIds(1, 10, 1000))).send(address, "ours");

    assertThat(server.next()).isEqualTo("ours");
  }

  @Test
  void aGuestSharesItsHoldersPortAndItsClientsNeverReachTheHolder() throws Exception {
    Transport holder = node(EAST, 0);
    Transport guest = holder.guest("west", () -> NodeIds.UNKNOWN);
    Party east = new Party(holder.endpoint(0));
    Party west = new Party(guest.endpoint(0));

    east.send(guest.address(0), "for the west");
    assertThat(west.next()).isEqualTo("for the west");
    guest.close();
    Party player = client(TransportSettings.of("test", "").asClient());
    player.send(guest.address(0), "too late");
    assertThat(Party.next(player.disconnects)).isEqualTo(guest.address(0));
    player.send(holder.address(0), "for the east");

    assertThat(east.next()).isEqualTo("for the east");
  }

  @Test
  void aNodeSendsNothingToANodeOfAnotherRegionThanItDialled() throws Exception {
    Party server = server(EAST);
    Address address = server.endpoint.address();
    Address misnamed = new Address("west", address.host(), address.port(), address.endpoint());
    Party caller = client(WEST);

    caller.send(misnamed, "for the west");
    assertThat(Party.next(caller.disconnects)).isEqualTo(misnamed);
    caller.send(address, "for the east");

    assertThat(server.next()).isEqualTo("for the east");
  }

  @Test
  void anotherClusterAndAnUnknownEndpointAreDeclined() throws Exception {
    Party server = server(EAST);
    Address address = server.endpoint.address();
    Party stranger = client(TransportSettings.of("other", "east"));
    Party lost = client(EAST);

    stranger.send(address, "hello");
    lost.send(address.withEndpoint(7), "hello");

    assertThat(Party.next(stranger.disconnects)).isEqualTo(address);
    assertThat(Party.next(lost.disconnects)).isEqualTo(address.withEndpoint(7));
    assertThat(server.heard).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET / HTTP/1.1\r\n\r\n", "TERN\0\1\11", "TERN\0\2\1\177", "TER"})
  void aBadOrUnfinishedHelloIsHungUpOn(String hello) throws Exception {
    Address address = server(EAST).endpoint.address();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(hello.getBytes(StandardCharsets.ISO_8859_1));
      byte[] _ = socket.getInputStream().readAllBytes();
    }
    client(EAST).reach(address);
  }

  @Test
  void onlyOtherRegionsAreReachedThroughTheProxy() throws Exception {
    try (TunnelProxy proxy = new TunnelProxy()) {
      Party client = client(EAST.withProxy(proxy.address()));
      client.reach(server(EAST).endpoint.address());
      assertThat(proxy.requests).isEmpty();

      Address far = server(WEST).endpoint.address();
      client.reach(far);
      assertThat(proxy.requests.getFirst())
          .startsWith("CONNECT 127.0.0.1:" + far.port() + " HTTP/1.1\r\n")
          .contains("\r\nTern-From: east\r\n", "\r\nTern-To: west\r\n");
    }
  }

  @Test
  void aConnectionThatFellSilentIsReplacedOnceTheLinkHeals() throws Exception {
    try (TunnelProxy proxy = new TunnelProxy()) {
      Party client = client(EAST.withProxy(proxy.address()));
      Address far = server(WEST).endpoint.address();
      client.send(far, "ping");
      client.next();

      proxy.cut();
      for (int i = 0; i < 20; i++) {
        client.send(far, "ping");
        Thread.sleep(100);
      }
      assertThat(client.heard).isEmpty();
      proxy.heal();

      client.reach(far);
      assertThat(client.disconnects).isEmpty();
    }
  }

  @Test
  void aPeerSaysWhichMessagesWentOnTheConnectionThatWasReplaced() throws Exception {
    try (TunnelProxy proxy = new TunnelProxy()) {
      Party client = client(EAST.withProxy(proxy.address()));
      Address far = server(WEST).endpoint.address();
      client.reach(far);
      proxy.cut();
      long cutAtMs = client.endpoint.submit(client.endpoint::millis).get();
      client.heard.clear();
      proxy.heal();
      client.reach(far);

      long lostMs = Long.MIN_VALUE;
      for (int i = 0; i < 200 && lostMs < cutAtMs; i++) {
        Thread.sleep(100);
        lostMs = client.endpoint.submit(() -> client.endpoint.peer(far).lostThroughMs()).get();
      }

      assertThat(lostMs).isGreaterThanOrEqualTo(cutAtMs);
      assertThat(client.disconnects).isEmpty();
    }
  }

  @Test
  void aPeerThatListensButNeverAnswersKeepsItsConnection() throws Exception {
    try (TunnelProxy proxy = new TunnelProxy()) {
      Party client = client(EAST.withProxy(proxy.address()));
      Address far = server(WEST).endpoint.address();
      client.reach(far);
      int tunnels = proxy.requests.size();

      for (int i = 0; i < 25; i++) {
        client.send(far, "one way");
        Thread.sleep(100);
      }

      assertThat(proxy.requests).hasSize(tunnels);
    }
  }

  @Test
  void anIdleConnectionClosesWithoutAlarmAndOpensAgain() throws Exception {
    Party server = server(EAST);
    Party client = client(EAST.withIdleMs(200));
    CompletableFuture<Peer> back = new CompletableFuture<>();
    server.endpoint.listen(Protocol.STORE, (from, _) -> back.complete(from));
    client.endpoint.execute(
        () -> client.endpoint.peer(server.endpoint.address()).send(new Blank()));
    Peer toClient = back.get();

    do {
      Thread.sleep(1500);
    } while (server.endpoint.submit(() -> toClient.send(new Blank())).get());

    client.reach(server.endpoint.address());
    assertThat(client.disconnects).isEmpty();
  }

  @Test
  void aConnectionOnWhichNothingArrivesIsClosedThoughItIsWrittenTo() throws Exception {
    Party server = server(EAST.withIdleMs(300));
    Party client = client(EAST);
    CompletableFuture<Peer> back = new CompletableFuture<>();
    server.endpoint.listen(Protocol.STORE, (from, _) -> back.complete(from));
    client.endpoint.execute(
        () -> client.endpoint.peer(server.endpoint.address()).send(new Blank()));
    Peer toClient = back.get();

    boolean open = true;
    for (int writes = 0; open && writes < 400; writes++) {
      Thread.sleep(50);
      open = server.endpoint.submit(() -> toClient.send(new Blank())).get();
    }

    assertThat(open).isFalse();
  }

  @Test
  void tasksThatNeverEndStarveNeitherTimersNorTheNetwork() throws Exception {
    Party server = server(EAST);
    server.endpoint.execute(
        new Runnable() {
          @Override
          public void run() {
            server.endpoint.execute(this);
          }
        });
    server.endpoint.scheduleMs(5, () -> server.heard.add("timer"));

    assertThat(server.next()).isEqualTo("timer");
    client(EAST).reach(server.endpoint.address());
  }

  @Test
  void aCancelledTimerNeverRuns() throws Exception {
    Party party = client(EAST);
    Endpoint loop = party.endpoint;
    loop.execute(
        () -> {
          loop.schedule(0, () -> party.heard.add("cancelled")).cancel();
          loop.schedule(200_000, () -> party.heard.add("kept"));
        });

    assertThat(party.next()).isEqualTo("kept");
  }

  @Test
  void sendingFromAnotherThreadIsAnError() {
    Party server = server(EAST);
    Peer peer = server.endpoint.peer(server.endpoint.address());

    assertThatThrownBy(() -> peer.send(new Note(""))).hasMessageContaining("Loop.execute");
  }

  private record Blank() implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.STORE;
    }

    @Override
    public void write(Output out) {}
  }
}
