package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.server.Loopback;
import dev.tern.server.TernNode;
import dev.tern.server.config.NodeConfig;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.net.http.WebSocketHandshakeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a real node does for WebSocket clients that are wrong, greedy or slow. */
@Timeout(120)
class SocketTest {
  private static final int PORT = Loopback.freePort();
  private static final String LOG = "'actor':'SingleLog','method':'entries'";

  private static TernNode node;

  @BeforeAll
  static void start(@TempDir Path folder) throws InterruptedException {
    int port = Loopback.freePort();
    Map<String, Object> founder = Map.of("name", "n", "zone", "n", "address", "127.0.0.1:" + port);
    node =
        TernNode.start(
            NodeConfig.of(
                Map.of(
                    "name",
                    "n",
                    "region",
                    "east",
                    "data_dir",
                    folder.toString(),
                    "network.port",
                    port,
                    "network.http_port",
                    PORT,
                    "host.loops",
                    1,
                    "store.memory_mib",
                    32,
                    "store.founders",
                    List.of(founder))));
    node.init(Duration.ofSeconds(60));
    node.awaitReady(Duration.ofSeconds(60));
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  @Test
  void aForeignPageGetsNoSocket() {
    assertThatThrownBy(() -> new Client("https://evil.example"))
        .cause()
        .isInstanceOfSatisfying(
            WebSocketHandshakeException.class,
            it -> assertThat(it.getResponse().statusCode()).isEqualTo(403));
  }

  @Test
  void nothingIsServedBeforeHello() throws Exception {
    JsonNode answer = new Client().ask("{'id':1,'op':'watch','key':'k'," + LOG + "}");
    assertThat(answer.path("reason").asText()).contains("hello");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':1                                                               | not valid JSON
          {'op':'ping'}                                                         | whole number
          {'id':1,'op':'hello'}                                                 | op cannot be
          {'id':1,'op':'call','actor':'SingleLog','method':'entries'}           | needs the field
          {'id':1,'op':'call','key':'\\ud800',LOG}                              | whole characters
          {'id':1,'op':'call','key':'k','veiw':'latest',LOG}                    | no parameter
          {'id':1,'op':'call','key':'k','args':[1],LOG}                         | takes the JSON
          {'id':1,'op':'watch','key':'k','after':'!',LOG}                       | not a mark
          {'id':1,'op':'watch','key':'k','actor':'Counter','method':'increment'} | @Query
          {'id':1,'op':'watch','key':'k','minVersion':1,LOG}                    | leave minVersion
          {'id':1,'op':'call','key':'k','idempotencyKey':'a ',LOG}              | space at an end
          {'id':1,'op':'follow','receipt':'x'}                                  | as it was issued
          """)
  void aWrongMessageIsToldHowToMendAndTheSocketLivesOn(String message, String advice)
      throws Exception {
    Client client = new Client().greeted();

    JsonNode answer = client.ask(message.replace("LOG", LOG));

    assertThat(answer.path("status").asText()).isEqualTo("invalid");
    assertThat(answer.path("reason").asText()).contains(advice);
    assertThat(client.ask("{'id':2,'op':'ping'}").path("status").asText()).isEqualTo("ok");
  }

  @Test
  void aWatchResumedFromItsMarkIsNotToldTheSameAgain() throws Exception {
    String watch = "{'id':1,'op':'watch','key':'resumed'," + LOG;
    String mark = new Client().greeted().ask(watch + "}").path("mark").asText();

    Client second = new Client().greeted();
    second.send(watch + ",'after':'" + mark + "'}");
    second.ask("{'id':2,'op':'ping'}");
    append("resumed", "a");

    assertThat(second.next().path("result").toString()).isEqualTo("[\"a\"]");
  }

  @Test
  void unlessANodeWithAnotherShapeOfTheResultToldIt() throws Exception {
    append("reshaped", "a");
    String watch = "{'id':1,'op':'watch','key':'reshaped'," + LOG;
    String mark = new Client().greeted().ask(watch + "}").path("mark").asText();

    String ofAnotherBuild = mark.replaceFirst("(\\..*)?$", ".0");
    JsonNode again = new Client().greeted().ask(watch + ",'after':'" + ofAnotherBuild + "'}");

    assertThat(again.path("result").toString()).isEqualTo("[\"a\"]");
  }

  @Test
  void aWatchThatAsksForARateIsGivenNoValueBeforeItsTime() throws Exception {
    Client client = new Client().greeted();
    String watch = "'op':'watch','key':'rated'," + LOG;
    client.ask("{'id':1," + watch + ",'everyMs':3600000}");
    client.ask("{'id':2," + watch + "}");

    append("rated", "a");

    assertThat(client.next().path("id").asInt()).isEqualTo(2);
    assertThat(client.ask("{'id':3," + watch + ",'everyMs':-1}").path("status").asText())
        .isEqualTo("invalid");
  }

  @Test
  void aSocketHasOnlySoManyWatches() throws Exception {
    Client client = new Client().greeted();
    for (int id = 1; id <= 1025; id++) {
      client.send("{'id':" + id + ",'op':'watch','key':'popular'," + LOG + "}");
    }

    List<Integer> refused = new ArrayList<>();
    for (int i = 0; i < 1025; i++) {
      JsonNode answer = client.next();
      if (!answer.has("mark")) {
        refused.add(answer.path("id").asInt());
      }
    }
    assertThat(refused).containsExactly(1025);
  }

  @Test
  void aClientThatDoesNotReadIsSparedTheValuesInBetweenAndHoldsNobodyUp() throws Exception {
    // Each version is pushed 32 times over, which soon fills all the buffers of a connection.
    int watches = 32;
    int versions = 24;
    Client slow = new Client().greeted();
    for (int id = 1; id <= watches; id++) {
      slow.ask("{'id':" + id + ",'op':'watch','key':'large'," + LOG + "}");
    }
    Client quick = new Client().greeted();
    quick.ask("{'id':1,'op':'watch','key':'large'," + LOG + "}");

    for (int version = 1; version <= versions; version++) {
      append("large", version == 1 ? "x".repeat(200_000) : "y");
      assertThat(quick.next().path("version").asInt()).isEqualTo(version);
    }

    int pushes = 0;
    for (int upToDate = 0; upToDate < watches; pushes++) {
      upToDate += slow.next().path("version").asInt() == versions ? 1 : 0;
    }
    assertThat(pushes).isLessThan(watches * versions / 2);
  }

  @Test
  void aSocketsUpdatesOfAMultiInstanceActorKeepTheirOrder() throws Exception {
    Client client = new Client().greeted();
    List<String> sent = new ArrayList<>();
    for (int id = 1; id <= 300; id++) {
      sent.add("e" + id);
      client.send(multiAppend(id, "kept", "e" + id, id % 3 != 0));
    }
    for (int confirmed = 0; confirmed < sent.size(); ) {
      JsonNode answer = client.next();
      assertThat(answer.path("status").asText()).as("%s", answer).isIn("tentative", "confirmed");
      confirmed += answer.path("status").asText().equals("confirmed") ? 1 : 0;
    }

    assertThat(multiEntries("kept")).isEqualTo(sent);
  }

  @Test
  void aKeyThatIsSentAgainAfterALaterUpdateOfItsSocketIsRejectedForGood() throws Exception {
    Client client = new Client().greeted();
    int mostOpen = 1024;
    for (int id = 1; id <= mostOpen; id++) {
      client.ask("{'id':" + id + ",'op':'watch','key':'filler'," + LOG + "}");
    }
    assertThat(verdict(client, multiAppend(2001, "passed", "first", true))).isEqualTo("refused");
    client.send("{'id':1,'op':'unwatch'}");

    assertThat(verdict(client, multiAppend(2002, "passed", "second", false)))
        .isEqualTo("confirmed");
    assertThat(verdict(client, multiAppend(2003, "passed", "first", true))).isEqualTo("rejected");

    assertThat(verdict(new Client().greeted(), multiAppend(1, "passed", "first", true)))
        .isEqualTo("rejected");
    assertThat(multiEntries("passed")).containsExactly("second");
  }

  @Test
  void soIsOneThatWasRefusedForItsDate() throws Exception {
    Client client = new Client().greeted();
    String first = multiAppend(1, "dated", "first", true);
    String ahead = first.replace("}", ",'keyDate':9999999999999}");
    assertThat(verdict(client, ahead)).isEqualTo("refused");

    assertThat(verdict(client, multiAppend(2, "dated", "second", true))).isEqualTo("confirmed");

    assertThat(verdict(client, first)).isEqualTo("rejected");
    assertThat(multiEntries("dated")).containsExactly("second");
  }

  @Test
  void aNumberedKeyNamesOneUpdateOnAnySocket() throws Exception {
    String update =
        multiAppend(1, "numbered", "a", false)
            .replace("}", ",'idempotencyKey':'tern#1.00000000000000ab.1.1'");

    assertThat(verdict(new Client().greeted(), update + ",'fresh':true}")).isEqualTo("confirmed");
    assertThat(verdict(new Client().greeted(), update + "}")).isEqualTo("confirmed");

    assertThat(multiEntries("numbered")).containsExactly("a");
  }

  @Test
  void soDoesOneThatWasPooledOverHttpToo() throws Exception {
    Client client = new Client();
    JsonNode greeting = client.ask("{'id':0,'op':'hello'}");
    String page = greeting.path("pool").asText() + "." + greeting.path("timeMs").asLong() / 1000;
    int players = 300;
    String key = "";
    for (int player = 1; player <= players; player++) {
      key = "tern#1.%016x.1.1.%s".formatted(player, page);
      client.send(
          multiAppend(player, "pooled", "a", false)
              .replace("}", ",'idempotencyKey':'" + key + "','fresh':true}"));
    }
    String receipt = "";
    for (int confirmed = 0; confirmed < players; ) {
      JsonNode answer = client.next();
      confirmed += answer.path("status").asText().equals("confirmed") ? 1 : 0;
      receipt = answer.path("receipt").asText(receipt);
    }

    JsonNode repeat =
        Loopback.post(PORT, "/v1/actors/MultiLog/pooled/append", "[\"a\"]", "Idempotency-Key", key)
            .json();

    assertThat(UpdateReceipt.parse(receipt).page()).isNotNull();
    assertThat(repeat.path("result").asInt()).isEqualTo(players);
    assertThat(multiEntries("pooled")).hasSize(players);
  }

  @Test
  void aSilentSocketIsSentTheHeartbeatThatItAskedFor() throws Exception {
    Client client = new Client();
    client.ask("{'id':0,'op':'hello','heartbeat':-7}");

    assertThat(client.next().toString()).isEqualTo("{\"id\":-7,\"status\":\"ok\"}");
  }

  @Test
  void aWatcherIsSentItAsOftenAsHeAsksWithinBounds() throws Exception {
    Client client = new Client();
    JsonNode greeting = client.ask("{'id':0,'op':'hello','heartbeat':-7,'heartbeatMs':5}");
    client.ask("{'id':1,'op':'watch','actor':'MultiLog','key':'beating','method':'entries'}");

    assertThat(greeting.path("heartbeatMs").asLong()).isEqualTo(1000);
    for (int i = 0; i < 3; i++) {
      assertThat(client.next().toString()).isEqualTo("{\"id\":-7,\"status\":\"ok\"}");
    }
  }

  private static String multiAppend(int id, String key, String entry, boolean keyed) {
    return "{'id':%d,'op':'call','actor':'MultiLog','key':'%s','method':'append','args':['%s']%s}"
        .formatted(id, key, entry, keyed ? ",'idempotencyKey':'" + entry + "'" : "");
  }

  private static String verdict(Client client, String update) throws Exception {
    String status = client.ask(update).path("status").asText();
    return status.equals("tentative") ? client.next().path("status").asText() : status;
  }

  private static List<String> multiEntries(String key) throws Exception {
    String path = "/v1/actors/MultiLog/" + key + "/entries?view=latest";
    List<String> entries = new ArrayList<>();
    Loopback.post(PORT, path, "[]").json().path("result").forEach(it -> entries.add(it.asText()));
    return entries;
  }

  private static void append(String key, String entry) throws Exception {
    String path = "/v1/actors/SingleLog/" + key + "/append";
    assertThat(Loopback.post(PORT, path, "[\"" + entry + "\"]").outcome())
        .isEqualTo("200 confirmed");
  }

  /** Reads from its socket only while it is asked for the next message. */
  private static final class Client implements WebSocket.Listener {
    private final BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    private final StringBuilder partial = new StringBuilder();
    private final WebSocket socket;

    Client() {
      this("http://127.0.0.1:" + PORT);
    }

    Client(String origin) {
      socket =
          HttpClient.newHttpClient()
              .newWebSocketBuilder()
              .header("Origin", origin)
              .buildAsync(URI.create("ws://127.0.0.1:" + PORT + "/v1/socket"), this)
              .join();
    }

    Client greeted() throws Exception {
      assertThat(ask("{'id':0,'op':'hello'}").path("region").asText()).isEqualTo("east");
      return this;
    }

    void send(String singleQuoted) {
      socket.sendText(singleQuoted.replace('\'', '"'), true).join();
    }

    JsonNode ask(String singleQuoted) throws Exception {
      send(singleQuoted);
      return next();
    }

    JsonNode next() throws Exception {
      socket.request(1);
      return new ObjectMapper().readTree(messages.take());
    }

    @Override
    public void onOpen(WebSocket opened) {}

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
      partial.append(text);
      if (last) {
        messages.add(partial.toString());
        partial.setLength(0);
      } else {
        from.request(1);
      }
      return CompletableFuture.completedFuture(null);
    }
  }
}
