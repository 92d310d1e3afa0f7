package dev.tern.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.core.call.Role;
import dev.tern.core.directory.Standby;
import dev.tern.server.sight.ClusterOverview;
import dev.tern.server.sight.StandbySummary;
import dev.tern.server.sight.StatusJson;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** A node's probes and administration, over HTTP. A node that is silent or busy gives no answer. */
record NodeAdmin(LocalNode node) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_MS = 3_000;

  /** How far a long operation has come. Asking again is harmless, and moves it on. */
  record Progress(boolean done, String words) {}

  boolean listens() {
    return status("/healthz") != 0;
  }

  boolean ready() {
    return status("/readyz") == HttpURLConnection.HTTP_OK;
  }

  /** What the strictest probe says, which names all that the node waits for. */
  String readiness() {
    try {
      HttpURLConnection request = open("GET", "/readyz?strict=true");
      boolean isReady = request.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream body = isReady ? request.getInputStream() : request.getErrorStream()) {
        return body == null ? "nothing" : new String(body.readAllBytes(), UTF_8).strip();
      }
    } catch (IOException silent) {
      return "nothing (" + silent + ")";
    }
  }

  Optional<Progress> leaveRegion(@Nullable String heir) {
    return advance("/v1/admin/region/leave" + (heir == null ? "" : "?heir=" + heir));
  }

  /** Whether it is ready, and each of its replicas votes, so that another node may be restarted. */
  boolean strictlyReady() {
    return status("/readyz?strict=true") == HttpURLConnection.HTTP_OK;
  }

  Optional<Progress> init() {
    return advance("/v1/admin/init");
  }

  Optional<Progress> drain() {
    return advance("/v1/admin/node/drain");
  }

  Optional<Progress> evictIdle() {
    return advance("/v1/admin/node/evict");
  }

  /** The body of {@code GET /v1/status}. */
  Optional<byte[]> report() {
    return fetch("/v1/status");
  }

  /** Whether, as far as it can see, no standby is being filled and no node waits for anything. */
  boolean seesStandbysSettled() {
    return fetch("/v1/cluster")
        .map(json -> StatusJson.read(json, ClusterOverview.class))
        .filter(NodeAdmin::isSettled)
        .isPresent();
  }

  private static boolean isSettled(ClusterOverview cluster) {
    return cluster.problems().stream()
            .noneMatch(it -> it.runbook().equals(StandbySummary.NOT_READY))
        && cluster.regions().stream().allMatch(NodeAdmin::isSettled);
  }

  private static boolean isSettled(ClusterOverview.Region region) {
    return region.standing().gone()
        || region.standby().phase() == Standby.Phase.OFF
        || (region.standby().phase() != Standby.Phase.FILLING
            && region.standby().successor() == null
            && region.report() instanceof ClusterOverview.Report report
            && report.nodes().stream().allMatch(it -> it.waitingFor().isEmpty()));
  }

  private Optional<byte[]> fetch(String path) {
    try (InputStream body = open("GET", path).getInputStream()) {
      return Optional.of(body.readAllBytes());
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  private int status(String path) {
    try {
      HttpURLConnection request = open("GET", path);
      int status = request.getResponseCode();
      request.disconnect();
      return status;
    } catch (IOException silent) {
      return 0;
    }
  }

  private Optional<Progress> advance(String path) {
    try {
      HttpURLConnection request = open("POST", path);
      int status = request.getResponseCode();
      try (InputStream body =
          status == HttpURLConnection.HTTP_OK
              ? request.getInputStream()
              : request.getErrorStream()) {
        JsonNode answer = body == null ? JSON.missingNode() : JSON.readTree(body);
        if (status == HttpURLConnection.HTTP_OK) {
          return Optional.of(
              new Progress(answer.path("done").asBoolean(), answer.path("progress").asText()));
        }
        if (status < HttpURLConnection.HTTP_INTERNAL_ERROR) {
          throw new LocalClusterException(
              node.name() + " will not do that: " + answer.path("reason").asText("HTTP " + status));
        }
        return Optional.empty();
      }
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  private HttpURLConnection open(String method, String path) throws IOException {
    var request =
        (HttpURLConnection) node.http().resolve(path).toURL().openConnection(Proxy.NO_PROXY);
    if (request instanceof HttpsURLConnection secured
        && node.credentials() instanceof Credentials credentials) {
      secured.setSSLSocketFactory(credentials.trust().getSocketFactory());
      if (path.startsWith("/v1/")) {
        secured.setRequestProperty(
            "Authorization", "Bearer " + credentials.token("tern", Role.ADMIN));
      }
    }
    request.setRequestMethod(method);
    request.setConnectTimeout(TIMEOUT_MS);
    request.setReadTimeout(TIMEOUT_MS);
    return request;
  }
}
