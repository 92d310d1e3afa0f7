package dev.tern.testkit.cluster;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import java.util.Objects;
import java.util.function.Consumer;

/** A client process, wired as the Java client is. */
public final class SimClient {
  private final SimRegion region;
  private final SimProcess process;
  private final Loop loop;
  private final SimNetwork.Endpoint network;
  private final Routes routes;
  private final Caller caller;

  SimClient(SimRegion region, String name, CallerSettings settings, VerifiedToken pass) {
    this.region = region;
    this.process =
        new SimProcess(region.cluster.world, region.name(), name, SimProcess.Role.CLIENT);
    this.loop = process.newLoop();
    this.network = region.cluster.internet.bind(process, new Address(region.name(), name, 0, 0));
    network.present(pass);
    this.routes = new RemoteRoutes(loop, network, region.seeds());
    this.caller = new Caller(loop, network, routes, settings);
    // Only one that has no subject can stand for a gateway, which is a node.
    caller.poolFrom(pass.identity().isAnonymous() ? 1 : Integer.MAX_VALUE);
    network.listen(Protocol.CALL, (_, message) -> caller.receive(CallMessage.read(message)));
  }

  public SimRegion region() {
    return region;
  }

  public SimProcess process() {
    return process;
  }

  public Routes routes() {
    return routes;
  }

  public Caller caller() {
    return caller;
  }

  /** The date that a call of its would bear now. */
  public long dateMs() {
    return routes.dateMs(loop.millis());
  }

  /** The key that a player who is connected here would give an update now. It can be pooled. */
  public NumberedKey keyOfPlayer(long stream, long number) {
    Pooling.Page page = new Pooling.Page(caller.pool(), dateMs() / 1000);
    return new NumberedKey(routes.region(), stream, number, 1, page);
  }

  /** Passes on a socket's first call under a numbered key, as a gateway does. */
  public void callFresh(Request update, UpdateStream socket, Consumer<Answer> listener) {
    caller.call(update, Objects.requireNonNull(NumberedKey.of(update)), true, socket, listener);
  }

  /** Sends an attempt as it is to its actor's host, as a proxy would. Nobody hears the answer. */
  public void deliver(CallMessage.Call attempt) {
    if (routes.owner(attempt.actor().shard()) instanceof Address host) {
      network.peer(host).send(attempt.withTicket(0));
    }
  }

  /** The id of the incarnation of its region that it believes it is calling, or 0. */
  public int regionId() {
    return routes.region();
  }

  /** Whether it is running and has learned which region it is in. */
  public boolean connected() {
    return process.alive() && routes.region() != 0;
  }
}
