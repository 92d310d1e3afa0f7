package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a node that runs on tells a load balancer once it can no longer serve. */
class ReadinessIT {
  private final TestCluster cluster = new TestCluster(ReadinessIT.class);

  @AfterEach
  void destroy() throws IOException {
    cluster.close();
  }

  @Test
  void aNodeIsNotReadyWithoutItsStoreOrItsRegion() {
    cluster.run(
        "up --regions 1 --nodes 5 --loops 1 --heap-mib 256 --base-port "
            + ClusterSpec.freeBasePort());
    HttpEntrance last = HttpEntrance.to(cluster.local().node("virginia-5"));
    until("an update", () -> last.append("log", "before"), Reply::served);
    await("/readyz", 200, "ready");

    // Most of the hosts are left, but only one of the store's three founders.
    cluster.run("fault kill virginia-1 virginia-2");
    await("/readyz", 503, "store does not answer");
    await("/readyz?tentative=true", 200, "ready");
    assertThat(get("/readyz").statusCode()).isEqualTo(503);
    assertThat(get("/healthz").statusCode()).isEqualTo(200);

    cluster.run("fault start virginia-1 virginia-2");
    await("/readyz", 200, "ready");

    cluster.run("fault kill virginia-1 virginia-2 virginia-3 virginia-4");
    await("/readyz?tentative=true", 503, "out of touch");
  }

  private void await(String path, int code, String words) {
    until(
        path + " to say " + words,
        () -> get(path),
        it -> it.statusCode() == code && it.body().contains(words));
  }

  private HttpResponse<String> get(String path) {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.local().node("virginia-5").http().resolve(path)).build();
    return HttpEntrance.PLAIN.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join();
  }
}
