package dev.tern.server.guard;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;

/** Code that never returns by itself. Public, since tests load it again with checks woven in. */
public enum Runaway implements Runnable {
  LOOP,
  LOOP_THAT_CATCHES,
  RECURSION,
  REGEX,
  SLEEP,
  SLEEP_THAT_CATCHES,
  SLEEP_THAT_SWALLOWS,
  JOIN,
  JOIN_THAT_CATCHES,
  LOCK,
  SOCKET;

  @Override
  public void run() {
    switch (this) {
      case LOOP -> loop();
      case LOOP_THAT_CATCHES -> persist(LOOP);
      case RECURSION -> fibonacci(200);
      case REGEX -> {
        var _ = Pattern.matches("(.*a){30}\\1b", "a".repeat(80));
      }
      case SLEEP -> sleep();
      case SLEEP_THAT_CATCHES -> persist(SLEEP);
      case SLEEP_THAT_SWALLOWS -> swallow(SLEEP);
      case JOIN -> new CompletableFuture<>().join();
      case JOIN_THAT_CATCHES -> persist(JOIN);
      case LOCK -> new Semaphore(0).acquireUninterruptibly();
      case SOCKET -> readSilence();
    }
  }

  private static void loop() {
    long odd = 1;
    while (odd != 0) {
      odd += 2;
    }
  }

  private static long fibonacci(int n) {
    return n < 2 ? n : fibonacci(n - 1) + fibonacci(n - 2);
  }

  private static void sleep() {
    try {
      Thread.sleep(Long.MAX_VALUE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }

  private static void persist(Runnable code) {
    while (true) {
      swallow(code);
    }
  }

  private static void swallow(Runnable code) {
    try {
      code.run();
    } catch (Throwable _) {
      // As careless code does.
    }
  }

  private static void readSilence() {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var socket = new Socket(server.getInetAddress(), server.getLocalPort())) {
      var _ = socket.getInputStream().read();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
