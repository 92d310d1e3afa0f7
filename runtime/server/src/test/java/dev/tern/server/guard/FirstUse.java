package dev.tern.server.guard;

/**
 * Code that is the first to use a class. Public, since tests load it again with checks woven in.
 */
public enum FirstUse implements Runnable {
  OF_A_SLOW_CLASS,
  OF_A_SLOW_CLASS_BY_NAME,
  OF_AN_ENDLESS_CLASS,
  OF_AN_ENDLESS_CLASS_BY_NAME,
  AFTER_A_STOP;

  private static final class Slow {
    static final boolean READY = nap(400);
  }

  private static final class Endless {
    static final boolean READY = nap(Long.MAX_VALUE);
  }

  @Override
  public void run() {
    switch (this) {
      case OF_A_SLOW_CLASS -> require(Slow.READY);
      case OF_A_SLOW_CLASS_BY_NAME -> initialize(Slow.class.getName());
      case OF_AN_ENDLESS_CLASS -> require(Endless.READY);
      case OF_AN_ENDLESS_CLASS_BY_NAME -> initialize(Endless.class.getName());
      case AFTER_A_STOP -> {
        try {
          Thread.sleep(Long.MAX_VALUE);
        } catch (InterruptedException _) {
          require(Slow.READY);
        }
      }
    }
  }

  private static void initialize(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean nap(long ms) {
    try {
      Thread.sleep(ms);
      return true;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void require(boolean ready) {
    if (!ready) {
      throw new AssertionError();
    }
  }
}
