package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tern.core.access.AccessPolicy;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Catalog;
import io.netty.channel.epoll.Epoll;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DozeTest {
  private static final long FOR_EVER_NANOS = 3_600_000_000_000L;

  private final List<Transport> transports = new ArrayList<>();
  private final Party host = nodeIn("east");
  private final Party near = nodeIn("east");
  private final Party far = nodeIn("west");
  private final Address address = host.endpoint.address();

  @BeforeEach
  void connect() throws InterruptedException {
    assumeTrue(Epoll.isAvailable());
    near.reach(address);
    far.reach(address);
    host.reach(near.endpoint.address());
  }

  @AfterEach
  void closeAll() {
    transports.forEach(Transport::close);
  }

  @Test
  void onlyItsOwnRegionTasksAndExactTimersWakeADozingLoop() throws InterruptedException {
    assertThat(doze(FOR_EVER_NANOS)).isTrue();

    far.send(address, "from afar");
    near.send(address, "from nearby");
    assertThat(host.next()).isEqualTo("from nearby");
    host.send(near.endpoint.address(), "ping");
    assertThat(host.next()).isEqualTo("pong");
    CompletableFuture<Void> fired = new CompletableFuture<>();
    host.endpoint.schedule(5_000_000, () -> fired.complete(null));
    fired.join();

    assertThat(host.heard).isEmpty();
  }

  @Test
  void aNeighbourThatEndsIsNoticedDuringADoze() throws InterruptedException {
    Address lost = near.endpoint.address();
    assertThat(doze(FOR_EVER_NANOS)).isTrue();

    near.endpoint.transport().close();

    assertThat(Party.next(host.disconnects)).isEqualTo(lost);
  }

  @Test
  void noRequestProlongsADoze() throws InterruptedException {
    host.endpoint
        .submit(() -> host.endpoint.doze(100_000_000, 0) && host.endpoint.doze(FOR_EVER_NANOS, 0))
        .join();

    far.send(address, "first", "second");

    assertThat(List.of(host.next(), host.next())).containsExactly("first", "second");
  }

  @Test
  void aLoopThatIsSentMuchStaysAwake() throws InterruptedException {
    far.send(address, "x".repeat(100_000));
    host.next();

    assertThat(doze(FOR_EVER_NANOS)).isFalse();
  }

  @Test
  void afterADozeOnlyClientsWaitForTheRelease() throws InterruptedException {
    Party client = clientWhoseAnswerIsHeld(FOR_EVER_NANOS);
    near.reach(address);
    assertThat(client.heard).isEmpty();

    host.endpoint.execute(host.endpoint::releaseAnswers);

    assertThat(client.next()).isEqualTo("pong");
  }

  @Test
  void anAnswerThatNobodyReleasesLeavesAllTheSame() throws InterruptedException {
    assertThat(clientWhoseAnswerIsHeld(500_000_000).next()).isEqualTo("pong");
  }

  @Test
  void noAnswerIsHeldThroughASecondDoze() throws InterruptedException {
    Party client = clientWhoseAnswerIsHeld(FOR_EVER_NANOS);

    host.endpoint.execute(() -> host.endpoint.doze(50_000_000, FOR_EVER_NANOS));

    assertThat(client.next()).isEqualTo("pong");
  }

  private Party clientWhoseAnswerIsHeld(long holdNanos) throws InterruptedException {
    transports.add(Transport.client(TransportSettings.of("test", "east").asClient()));
    Party client = new Party(transports.getLast().endpoint(0));
    client.reach(address);
    assertThat(host.endpoint.submit(() -> host.endpoint.doze(50_000_000, holdNanos)).join())
        .isTrue();
    client.send(address, "ping", "read");
    assertThat(host.next()).isEqualTo("read");
    return client;
  }

  private boolean doze(long nanos) {
    return host.endpoint.submit(() -> host.endpoint.doze(nanos, 0)).join();
  }

  private Party nodeIn(String region) {
    transports.add(
        Transport.listening(
            TransportSettings.of("test", region),
            new InetSocketAddress("127.0.0.1", 0),
            "127.0.0.1",
            new ClientLimitsTest.OpenDoor(new AccessPolicy(new Catalog(List.of()), List.of()))));
    return new Party(transports.getLast().endpoint(0));
  }
}
