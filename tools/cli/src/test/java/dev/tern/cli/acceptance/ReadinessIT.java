package dev.tern.cli.acceptance;

import static dev.tern.cli.acceptance.Patience.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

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

  @Test
  @EnabledOnOs(OS.LINUX)
  void aNodeIsNotReadyWhileItsStoresDisksHang() {
    cluster.run(
        "up --regions 1 --nodes 5 --loops 1 --heap-mib 256 --fault-shim --base-port "
            + ClusterSpec.freeBasePort());
    await("/readyz", 200, "ready");
    // The store is left to fall idle, since any request that is behind a write waits for the disk.
    Patience.sleepMs(3000);

    List<String> founders = List.of("virginia-1", "virginia-2", "virginia-3");
    founders.forEach(node -> cluster.run("fault slow-disk " + node + " 60000"));
    await("/readyz", 503, "store does not answer");

    cluster.run("fault kill " + String.join(" ", founders));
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
