package dev.tern.server.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.slf4j.LoggerFactory;

/** What applications do. Public, since tests load it again with checks woven in. */
public enum Habit implements Runnable {
  LOG_A_MEMORY_ERROR,
  ASK_FOR_TOO_LONG_A_STRING,
  CACHE_A_MEBIBYTE,
  LOOP_IN_POOL,
  SLEEP_IN_POOL,
  REGEX_IN_POOL,
  LOCK_IN_POOL,
  NEED_THE_POOL;

  @Override
  public void run() {
    switch (this) {
      case LOG_A_MEMORY_ERROR ->
          LoggerFactory.getLogger("game").warn("failed", new OutOfMemoryError("too long a string"));
      case ASK_FOR_TOO_LONG_A_STRING -> System.out.println("ab".repeat(Integer.MAX_VALUE));
      case CACHE_A_MEBIBYTE -> Cache.ENTRIES.add(new Cache(new byte[1 << 20]));
      case LOOP_IN_POOL -> Pool.lendTo(Runaway.LOOP);
      case SLEEP_IN_POOL -> Pool.lendTo(Runaway.SLEEP);
      case REGEX_IN_POOL -> Pool.lendTo(Runaway.REGEX);
      case LOCK_IN_POOL -> Pool.lendTo(Runaway.LOCK);
      case NEED_THE_POOL -> Pool.lendTo(() -> {});
    }
  }

  public static Runnable inPool(Runnable borrower) {
    return () -> Pool.lendTo(borrower);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Cache(byte[] bytes) {
    static final List<Cache> ENTRIES = new ArrayList<>();
  }

  private static final class Pool {
    static final BlockingQueue<String> FREE = new ArrayBlockingQueue<>(1, false, List.of("one"));

    static void lendTo(Runnable borrower) {
      String lent = FREE.remove();
      try {
        borrower.run();
      } finally {
        giveBack(lent);
      }
    }

    private static void giveBack(String lent) {
      FREE.add(lent);
    }
  }
}
