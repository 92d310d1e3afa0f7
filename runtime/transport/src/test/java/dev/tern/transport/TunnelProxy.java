package dev.tern.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP CONNECT proxy. A tunnel that exists at any time during a cut stays silent for ever. */
final class TunnelProxy implements AutoCloseable {
  final List<String> requests = new CopyOnWriteArrayList<>();

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  /** Odd during a cut. */
  private final AtomicInteger era = new AtomicInteger();

  private interface Job {
    void run() throws IOException;
  }

  TunnelProxy() throws IOException {
    spawn(
        () -> {
          while (!port.isClosed()) {
            Socket near = port.accept();
            sockets.add(near);
            spawn(() -> tunnel(near, era.get()));
          }
        });
  }

  InetSocketAddress address() {
    return (InetSocketAddress) port.getLocalSocketAddress();
  }

  void cut() {
    era.incrementAndGet();
  }

  void heal() {
    era.incrementAndGet();
  }

  private void tunnel(Socket near, int born) throws IOException {
    StringBuilder request = new StringBuilder();
    while (request.indexOf("\r\n\r\n") < 0) {
      int next = near.getInputStream().read();
      if (next < 0) {
        return;
      }
      request.append((char) next);
    }
    requests.add(request.toString());
    if (born % 2 == 0) {
      String[] target = request.toString().split("[ :]", -1);
      Socket far = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(target[2]));
      sockets.add(far);
      near.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
      spawn(() -> pump(far, near, born));
      pump(near, far, born);
    }
  }

  private void pump(Socket from, Socket to, int born) throws IOException {
    byte[] buffer = new byte[8192];
    for (int n; (n = from.getInputStream().read(buffer)) > 0 && era.get() == born; ) {
      to.getOutputStream().write(buffer, 0, n);
    }
  }

  private static void spawn(Job job) {
    Thread.startVirtualThread(
        () -> {
          try {
            job.run();
          } catch (IOException closed) {
            // One side hung up, which ends the job.
          }
        });
  }

  @Override
  public void close() throws IOException {
    port.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
