package dev.tern.local.wan;

import com.fasterxml.jackson.core.JacksonException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The emulator's two listeners on loopback: the proxy, and the API of {@link EmulatorControl}. */
public final class LinkEmulator implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int CORES_A_THREAD = 8;

  private final LinkTable links = new LinkTable();
  private final EventLoopGroup loops;
  private final Channel proxy;
  private final HttpServer control;

  /**
   * Starts listening.
   *
   * @param source the address to connect to nodes from
   */
  LinkEmulator(int proxyPort, int controlPort, String source) throws IOException {
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_A_THREAD);
    loops = new MultiThreadIoEventLoopGroup(threads, NioIoHandler.newFactory());
    var buffers = new AdaptiveRecvByteBufAllocator(256, 2048, 256 << 10);
    Bootstrap dialer =
        new Bootstrap()
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, buffers);
    if (!source.equals(LOOPBACK)) {
      dialer.localAddress(source, 0);
    }
    proxy =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, buffers)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new ProxyConnect(links, dialer));
                  }
                })
            .bind(LOOPBACK, proxyPort)
            .syncUninterruptibly()
            .channel();
    control =
        HttpServer.create(
            new InetSocketAddress(LOOPBACK, controlPort), 0, EmulatorControl.PATH, this::serve);
    control.start();
  }

  /** Takes the proxy's port, the control port, and the address to connect to nodes from. */
  public static void main(String[] args) throws IOException {
    try (var emulator =
        new LinkEmulator(Integer.parseInt(args[0]), Integer.parseInt(args[1]), args[2])) {
      emulator.proxy.closeFuture().syncUninterruptibly();
    }
  }

  int proxyPort() {
    return ((InetSocketAddress) proxy.localAddress()).getPort();
  }

  int controlPort() {
    return control.getAddress().getPort();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        if (exchange.getRequestMethod().equals("PUT")) {
          links.follow(
              List.of(EmulatorControl.JSON.readValue(exchange.getRequestBody(), LinkPlan[].class)));
        }
        answer(exchange, 200, links.traffic());
      } catch (JacksonException e) {
        answer(exchange, 400, "Expected a JSON array of link plans: " + e.getOriginalMessage());
      }
    }
  }

  private static void answer(HttpExchange exchange, int status, Object body) throws IOException {
    byte[] bytes = EmulatorControl.JSON.writeValueAsBytes(body);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    control.stop(0);
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
