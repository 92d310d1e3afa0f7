package dev.tern.local.wan;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;

/**
 * Steers a running emulator: {@code PUT /links} takes plans, and {@code GET /links} counts bytes.
 */
public record EmulatorControl(URI base) {
  static final String PATH = "/links";
  static final ObjectMapper JSON = new ObjectMapper();

  private static final int TIMEOUT_MS = 10_000;

  /** The bytes that one direction has delivered since the emulator started. */
  public record Traffic(String from, String to, long bytes) {}

  /** Returns when the plans are in force. Links that are not named keep theirs. */
  public void replace(List<LinkPlan> plans) throws IOException {
    HttpURLConnection request = open("PUT");
    request.setDoOutput(true);
    try (OutputStream body = request.getOutputStream()) {
      body.write(JSON.writeValueAsBytes(plans));
    }
    request.getInputStream().close();
  }

  public List<Traffic> traffic() throws IOException {
    try (InputStream body = open("GET").getInputStream()) {
      return List.of(JSON.readValue(body, Traffic[].class));
    }
  }

  public boolean answers() {
    try {
      traffic();
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private HttpURLConnection open(String method) throws IOException {
    var request = (HttpURLConnection) base.resolve(PATH).toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestMethod(method);
    request.setRequestProperty("Connection", "close");
    request.setConnectTimeout(TIMEOUT_MS);
    request.setReadTimeout(TIMEOUT_MS);
    return request;
  }
}
