package dev.tern.store.raft.group.jraft;

import java.lang.reflect.Method;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM samples its threads with {@code SIGUSR2}. JRaft takes that signal as its node's class is
 * initialized, to dump its state into files, and has no setting against it.
 */
final class SamplingSignal {
  private static final Logger LOG = LoggerFactory.getLogger(SamplingSignal.class);

  private SamplingSignal() {}

  /** Gives the signal back to whoever had it before the step. Only an unsupported API can. */
  static void keepDuring(Callable<?> step) {
    try {
      Class<?> signals = Class.forName("sun.misc.Signal");
      Class<?> handlers = Class.forName("sun.misc.SignalHandler");
      Method handle = signals.getMethod("handle", signals, handlers);
      Object signal = signals.getConstructor(String.class).newInstance("USR2");
      Object before = handle.invoke(null, signal, handlers.getField("SIG_IGN").get(null));
      try {
        step.call();
      } finally {
        handle.invoke(null, signal, before);
      }
    } catch (Exception e) {
      LOG.debug("SIGUSR2 cannot be handled here, so JRaft cannot take it either", e);
    }
  }
}
