package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.call.Role;
import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A running, secured cluster is given standbys, and oregon is then promoted from its own. */
class StandbyIT {
  private static final String CLOSED = "closed";

  private final TestCluster cluster = new TestCluster(StandbyIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aPromotedRegionHasItsUpdatesAndItsOldSiteConfirmsNone() throws IOException {
    cluster.run(
        "up --regions 3 --nodes 1 --groups 2 --heap-mib 384 --no-standby --secure --base-port "
            + ClusterSpec.freeBasePort());
    JavaEntrance client = cluster.java("oregon");
    HttpEntrance oldSite = in("oregon");
    until("an append", () -> client.append("log", "filled"), Reply::served);
    assertThat(cluster.attempt("status").output()).contains("tern standby --dir");
    assertThat(cluster.attempt("promote oregon").output()).contains("no standby");

    cluster.run("standby on");
    until(
        "a marked append",
        () -> oldSite.update("SingleLog/log/appendSurviving", "shipped"),
        Reply::served);
    // With no key, so that no result has to expire first.
    SingleLogRef erased = SingleLogRef.of(cluster.client("oregon"), "erased");
    until("a secret", () -> erased.append("a secret").exceptionally(_ -> 0).join(), it -> it > 0);
    cluster.run("erase SingleLog/erased --wait 600 --without-backups");
    assertThat(cluster.filesWith("a secret")).isEmpty();
    // On a starved machine a standby may be given up for a while, and the command then changes
    // nothing.
    until("a promotion", this::promoteOrRestart, it -> it.exitCode() == 0);

    assertThat(cluster.run("promote oregon --accept-data-loss"))
        .contains("oregon is served from the machines of");
    assertThat(in("oregon").name()).startsWith("oregon-at-");
    until("the client to find the new site", () -> client.append("log", "moved"), Reply::served);
    cluster.local().start("oregon-1");
    cluster.local().awaitListening("oregon-1");
    until(
        "the old site to hear",
        () -> cluster.logOf("oregon-1"),
        it -> it.contains("will never serve it again"));
    assertThat(oldSite.append("log", "forked")).matches(it -> !it.served(), "not served");

    cluster.run("down");
    cluster.run("up");
    for (String region : List.of("oregon", "frankfurt")) {
      assertThat(until("a read", () -> in(region).entries("log"), Reply::served).entries())
          .containsExactly("filled", "shipped", "moved");
    }

    SingleLogRef late = SingleLogRef.of(cluster.client("oregon"), "late");
    until(
        "a secret", () -> late.append("a late secret").exceptionally(_ -> 0).join(), it -> it > 0);
    HttpEntrance guest = in("oregon");
    List<String> heard = watchThrough(guest);
    cluster.run("region leave oregon --heir frankfurt");
    until("the socket to close", () -> List.copyOf(heard), it -> it.contains(CLOSED));
    assertThat(heard).anyMatch(it -> it.contains("\"id\":2") && it.contains("has left"));
    assertThat(readiness(guest)).contains("has left");
    cluster.run("erase SingleLog/late --wait 600 --without-backups");
    assertThat(cluster.filesWith("a late secret")).isEmpty();
  }

  /** Gives all that the socket is sent, once its watch has a value. */
  private static List<String> watchThrough(HttpEntrance door) {
    List<String> heard = new CopyOnWriteArrayList<>();
    WebSocket.Listener listener =
        new WebSocket.Listener() {
          @Override
          public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
            heard.add(text.toString());
            return WebSocket.Listener.super.onText(socket, text, last);
          }

          @Override
          public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
            heard.add(CLOSED);
            return CompletableFuture.completedFuture(null);
          }
        };
    URI path = URI.create(door.node().http().toString().replace("http", "ws") + "/v1/socket");
    WebSocket socket = door.http().newWebSocketBuilder().buildAsync(path, listener).join();
    String token = requireNonNull(door.node().credentials()).token("test", Role.SERVICE);
    socket
        .sendText("{\"id\":1,\"op\":\"hello\",\"heartbeat\":9,\"token\":\"" + token + "\"}", true)
        .join();
    socket
        .sendText(
            """
            {"id":2,"op":"watch","actor":"SingleLog","key":"log","method":"entries"}""",
            true)
        .join();
    until("a value", heard::toString, it -> it.contains("moved"));
    return heard;
  }

  private static String readiness(HttpEntrance door) {
    HttpRequest request = HttpRequest.newBuilder(door.node().http().resolve("/readyz")).build();
    return door.http().sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
  }

  private TestCluster.Outcome promoteOrRestart() {
    TestCluster.Outcome outcome = cluster.attempt("promote oregon --accept-data-loss");
    if (outcome.output().contains("no standby")) {
      cluster.mend();
    }
    return outcome;
  }

  private HttpEntrance in(String region) {
    return cluster.http(region).getFirst();
  }
}
