package dev.tern.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the addresses of hosts beside the loops, since a name server may take seconds. */
final class NameLookups {
  interface Resolver {
    InetAddress resolve(String host) throws UnknownHostException;
  }

  volatile Resolver resolver = InetAddress::getByName;

  /** One thread for each name, however many dials wait for it. */
  private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

  CompletableFuture<InetAddress> find(String host) {
    if (NetUtil.createInetAddressFromIpAddressString(host) instanceof InetAddress literal) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> found = new CompletableFuture<>();
    if (underWay.putIfAbsent(host, found) instanceof CompletableFuture<InetAddress> earlier) {
      return earlier;
    }
    Thread.ofPlatform().name("tern-name-lookup").daemon().start(() -> lookUp(host, found));
    return found;
  }

  private void lookUp(String host, CompletableFuture<InetAddress> found) {
    try {
      found.complete(resolver.resolve(host));
    } catch (UnknownHostException | RuntimeException e) {
      found.completeExceptionally(e);
    } finally {
      underWay.remove(host);
    }
  }
}
