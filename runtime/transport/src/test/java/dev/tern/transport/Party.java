package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.core.port.Protocol;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An endpoint that records what it hears, and obeys a few words. */
final class Party {
  static final long PATIENCE_S = 30;

  final Endpoint endpoint;
  final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  final BlockingQueue<Address> disconnects = new LinkedBlockingQueue<>();

  private final BlockingQueue<String> reached = new LinkedBlockingQueue<>();
  private int reaches;

  Party(Endpoint endpoint) {
    this.endpoint = endpoint;
    endpoint.onDisconnect(disconnects::add);
    endpoint.listen(
        Protocol.CALL,
        (from, in) -> {
          assertThat(endpoint.inLoop()).isTrue();
          String text = in.readString();
          switch (text) {
            case "ping" -> from.send(new Note("pong"));
            case "throw" -> throw new IllegalStateException("as asked");
            case "malformed" -> throw new Malformed("as asked");
            case String probe when probe.startsWith("reach ") ->
                from.send(new Note("reached by " + probe));
            case String echo when echo.startsWith("reached by ") -> reached.add(echo);
            default -> heard.add(text);
          }
        });
  }

  /** Sends in one turn, and says whether all were queued. */
  boolean send(Address to, String... texts) {
    return endpoint
        .submit(
            () -> {
              boolean queued = true;
              for (String text : texts) {
                queued &= endpoint.peer(to).send(new Note(text));
              }
              return queued;
            })
        .join();
  }

  String next() throws InterruptedException {
    return next(heard);
  }

  /**
   * Asks again and again, as a protocol that retries would, until there is an answer. A late answer
   * to an earlier call of this method does not count.
   */
  void reach(Address to) throws InterruptedException {
    String probe = "reach " + ++reaches;
    for (int tries = 0; tries < PATIENCE_S * 10; tries++) {
      send(to, probe);
      for (String echo; (echo = reached.poll(100, TimeUnit.MILLISECONDS)) != null; ) {
        if (echo.equals("reached by " + probe)) {
          return;
        }
      }
    }
    throw new AssertionError(to + " was never reached");
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(PATIENCE_S, TimeUnit.SECONDS);
    if (item == null) {
      throw new AssertionError("nothing came");
    }
    return item;
  }
}
