package dev.tern.server.guard;

import dev.tern.api.spi.RunStopped;
import java.lang.foreign.Linker;
import java.util.concurrent.locks.LockSupport;

/**
 * The last resort, for a stopped run that reaches no woven check: it is in the JDK or a library.
 */
final class ForcedStop extends StopThrower {
  /** SIGRTMAX - 2, with which the JDK itself wakes a thread from a socket on Linux. */
  private static final int WAKE_SIGNAL = 62;

  private final ActorThread watched;
  private volatile long thrownAtCpuNanos = -1;
  private boolean inSocket;

  ForcedStop(ActorThread watched, RunStopped reason) {
    super(watched.thread, reason);
    this.watched = watched;
  }

  /** A second throw must not queue up behind one that has yet to land, or it could land late. */
  boolean isOver() {
    return !isAlive() && thrownAtCpuNanos != watched.cpuNanos();
  }

  @Override
  void beforeThrow() {
    inSocket = watched.inSocket(target.getStackTrace()[0]);
    thrownAtCpuNanos = watched.cpuNanos();
  }

  /** The throw lands when the system call returns, which a signal makes it do. */
  @Override
  void afterThrow() {
    StackTraceElement[] thrownAt = target.getStackTrace();
    while (inSocket && stillStopped() && thrownAt.length > 0 && watched.inSocket(thrownAt[0])) {
      long tgkill = Linker.nativeLinker().defaultLookup().findOrThrow("tgkill").address();
      Jvm.invoke(tgkill, ProcessHandle.current().pid(), watched.linuxId, WAKE_SIGNAL, 0);
      LockSupport.parkNanos(20_000_000);
      thrownAt = target.getStackTrace();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean stillStopped() {
    return watched.stop() == reason;
  }

  @Override
  boolean mayThrowNow() {
    StackTraceElement[] stack = target.getStackTrace();
    State state = target.getState();
    if (!stillStopped()
        || stack.length == 0
        || watched.isCleaningUp()
        || watched.sparesInitializerIn(stack)
        || watched.isBeyondForce(state, stack)) {
      return false;
    }
    for (int i = 0; i < stack.length; i++) {
      if (stack[i].getClassName().startsWith("dev.tern.server.guard.Guarded")) {
        return i > 0;
      }
      if (isShared(stack[i])) {
        return false;
      }
    }
    // The JVM reports only the top of a very deep stack.
    return true;
  }
}
