package dev.tern.server.http;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.lanternfall.probe.MultiLogType;
import dev.tern.lanternfall.probe.SingleLogType;
import dev.tern.server.Loopback;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.json.EchoType;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.Endpoint;
import dev.tern.transport.OpenFiles;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The real HTTP server and caller, in front of a host that answers what it is told to. */
final class ScriptedNode implements Routes, OperatorApi, AutoCloseable {
  final int port = Loopback.freePort();
  final BlockingQueue<CallMessage.Call> calls = new LinkedBlockingQueue<>();
  final Semaphore askedForMetrics = new Semaphore(0);
  final HttpServer server;

  /** Given to every call, except that the key "silent" is never answered. */
  volatile Answer answer = new Answer.Rejected("as scripted", false);

  volatile int region = 1;
  volatile boolean warm = true;
  volatile long aheadMs;
  final Endpoint loop;

  private final Transport transport =
      Transport.listening(TransportSettings.of("test", "east"), "127.0.0.1", 0);

  ScriptedNode() {
    this(CallerSettings.withinHost());
  }

  ScriptedNode(CallerSettings patience) {
    this(patience, 8192, OpenFiles.HERE);
  }

  ScriptedNode(int maxSockets) {
    this(CallerSettings.withinHost(), maxSockets, OpenFiles.HERE);
  }

  ScriptedNode(OpenFiles files) {
    this(CallerSettings.withinHost(), 8192, files);
  }

  private ScriptedNode(CallerSettings patience, int maxSockets, OpenFiles files) {
    transport
        .endpoint(0)
        .listen(
            Protocol.CALL,
            (from, in) -> CallMessage.read(in).unpacked().forEach(it -> host(from, it)));
    loop = transport.endpoint(1);
    Caller caller = loop.submit(() -> new Caller(loop, loop, this, patience)).join();
    loop.listen(Protocol.CALL, (_, in) -> caller.receive(CallMessage.read(in)));
    NodeConfig config =
        NodeConfig.of(
            Map.of(
                "name",
                "n",
                "region",
                "east",
                "data_dir",
                "-",
                "network.http_port",
                port,
                "network.max_sockets",
                maxSockets,
                "network.allowed_origins",
                List.of("https://game.example", "http://dev.example:*")));
    server =
        new HttpServer(
            config,
            transport,
            List.of(new Gateway(loop, caller, this)),
            new NodeAuthentication(
                config,
                new Catalog(
                    List.of(SingleLogType.INSTANCE, MultiLogType.INSTANCE, EchoType.INSTANCE))),
            this,
            files);
    server.listenOn(port);
  }

  private void host(Peer from, CallMessage message) {
    if (message instanceof CallMessage.Call call) {
      calls.add(call);
      if (!call.actor().key().equals("silent")) {
        from.send(new CallMessage.Reply(call.ticket(), answer, 1));
      }
    } else if (message instanceof CallMessage.Inquiry inquiry) {
      from.send(new CallMessage.Reply(inquiry.ticket(), answer, 1));
    }
  }

  @Override
  public int region() {
    return region;
  }

  @Override
  public Topology topology() {
    return new Topology(
        1,
        List.of(new Topology.Region(1, "east", Topology.Standing.ACTIVE, 0, List.of())),
        SchemaHistory.NONE);
  }

  @Override
  public Address owner(int shard) {
    return transport.address(0);
  }

  @Override
  public long dateMs(long steadyMs) {
    return System.currentTimeMillis() + aheadMs;
  }

  @Override
  public void doubt(int shard) {}

  @Override
  public void onChange(Runnable listener) {}

  @Override
  public CompletableFuture<Boolean> storeAnswers() {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<List<String>> waitingFor() {
    return CompletableFuture.completedFuture(List.of("the tide"));
  }

  @Override
  public CompletableFuture<byte[]> status() {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<byte[]> overview(int historyS) {
    return status();
  }

  @Override
  public CompletableFuture<byte[]> inspect(String type, String key) {
    return status();
  }

  @Override
  public void responded(int code) {}

  @Override
  public CompletableFuture<byte[]> deadLetterSenders(String after) {
    return status();
  }

  @Override
  public CompletableFuture<byte[]> stuckTasks(String id, boolean drop) {
    return status();
  }

  @Override
  public CompletableFuture<byte[]> unfinishedTasks(String method) {
    return stuckTasks(method, false);
  }

  @Override
  public CompletableFuture<byte[]> deadLetters(String type, String key, DeadLetterOrder order) {
    return status();
  }

  @Override
  public CompletableFuture<String> metrics() {
    askedForMetrics.release();
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<List<String>> purge(int shard, Map<Integer, Long> marks) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public CompletableFuture<Progress> leaveRegion(@Nullable String heir) {
    return CompletableFuture.failedFuture(new IllegalArgumentException("not to " + heir));
  }

  @Override
  public CompletableFuture<Progress> drainNode() {
    return CompletableFuture.completedFuture(new Progress(false, "draining"));
  }

  @Override
  public CompletableFuture<Progress> releaseBan(String id) {
    return CompletableFuture.completedFuture(new Progress(true, "released " + id));
  }

  @Override
  public CompletableFuture<Progress> evictIdle() {
    return CompletableFuture.completedFuture(new Progress(false, "evicting"));
  }

  @Override
  public CompletableFuture<Progress> declareGone(Address node, boolean fenced) {
    return CompletableFuture.completedFuture(new Progress(true, node.toString()));
  }

  @Override
  public CompletableFuture<Progress> init() {
    return CompletableFuture.completedFuture(new Progress(true, "founded"));
  }

  @Override
  public boolean warm() {
    return warm;
  }

  @Override
  public List<String> warnings() {
    return List.of();
  }

  @Override
  public void close() {
    transport.close();
  }
}
