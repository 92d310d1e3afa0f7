package dev.tern.server.guard;

/** Code that overflows its stack. Public, since tests load it again with checks woven in. */
public enum Recursion implements Runnable {
  IN_A_BLOCK,
  IN_A_METHOD,
  BEFORE_A_FINALLY_BLOCK;

  private static final Object MONITOR = new Object();

  @Override
  public void run() {
    switch (this) {
      case IN_A_BLOCK -> inBlock(Integer.MAX_VALUE);
      case IN_A_METHOD -> inMethod(Integer.MAX_VALUE);
      case BEFORE_A_FINALLY_BLOCK -> beforeFinally(Integer.MAX_VALUE);
    }
  }

  private void inBlock(int depth) {
    synchronized (MONITOR) {
      if (depth > 0) {
        inBlock(depth - 1);
      }
    }
  }

  private synchronized void inMethod(int depth) {
    if (depth > 0) {
      inMethod(depth - 1);
    }
  }

  private void beforeFinally(int depth) {
    try {
      if (depth > 0) {
        beforeFinally(depth - 1);
      }
    } catch (IllegalStateException _) {
      Thread.onSpinWait();
    } finally {
      Thread.onSpinWait();
    }
  }
}
