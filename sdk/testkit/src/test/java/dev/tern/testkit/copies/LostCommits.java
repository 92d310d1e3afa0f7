package dev.tern.testkit.copies;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;

/** Loses commits, and tells their hosts after a set time. The simulated store would draw one. */
final class LostCommits implements Wiring {
  private boolean losing;
  private int reportAfterMs;
  private int count;

  void begin(int reportAfterMs) {
    this.losing = true;
    this.reportAfterMs = reportAfterMs;
  }

  void end() {
    losing = false;
  }

  int count() {
    return count;
  }

  @Override
  public Store store(Store store, Loop loop) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!losing || !method.getName().equals("commit")) {
            return method.invoke(store, arguments);
          }
          @SuppressWarnings("unchecked") // As Store.commit declares it.
          Consumer<Result<int[]>> done = (Consumer<Result<int[]>>) arguments[2];
          count++;
          loop.scheduleMs(reportAfterMs, () -> done.accept(new Result.Failed<>("it was lost")));
          return null;
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }
}
