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
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** An HTTP CONNECT proxy. A tunnel that exists at any time during a cut stays silent for ever. */
final class TunnelProxy implements AutoCloseable {
  final List<String> requests = new CopyOnWriteArrayList<>();

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();

  /** Odd during a cut. */
  private final AtomicInteger era = new AtomicInteger();

  private final Predicate<String> cuttable;
  private final List<Socket> cuttableSockets = new CopyOnWriteArrayList<>();
  private volatile boolean refusing;

  private interface Job {
    void run() throws IOException;
  }

  TunnelProxy() throws IOException {
    this(_ -> true);
  }

  /** A cut silences only the tunnels whose requests are chosen. */
  TunnelProxy(Predicate<String> cuttable) throws IOException {
    this.cuttable = cuttable;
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

  /** A cut that hangs up, as a firewall that rejects does. */
  void refuse() throws IOException {
    refusing = true;
    cut();
    for (Socket socket : cuttableSockets) {
      socket.close();
    }
  }

  void heal() {
    refusing = false;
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
    boolean spared = !cuttable.test(request.toString());
    if (!spared) {
      cuttableSockets.add(near);
      if (refusing) {
        near.close();
        return;
      }
    }
    BooleanSupplier whole = () -> spared || (born % 2 == 0 && era.get() == born);
    if (whole.getAsBoolean()) {
      String[] target = request.toString().split("[ :]", -1);
      Socket far = new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(target[2]));
      sockets.add(far);
      near.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
      spawn(() -> pump(far, near, whole));
      pump(near, far, whole);
    }
  }

  private void pump(Socket from, Socket to, BooleanSupplier whole) throws IOException {
    byte[] buffer = new byte[8192];
    for (int n; (n = from.getInputStream().read(buffer)) > 0 && whole.getAsBoolean(); ) {
      to.getOutputStream().write(buffer, 0, n);
    }
    if (whole.getAsBoolean()) {
      to.close();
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
