package dev.tern.server.guard;

import java.net.URL;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** What each way of stopping a run costs a good one. journal/runaway-code.md has the results. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 4, time = 1)
@Fork(1)
public class GuardBenchmark {
  private static final ActorCode CODE = new ActorCode("a benchmark", null, 400);

  /** An update that changes a map, and then adds up so many slots. */
  public static final class Update implements Callable<Long> {
    private final Map<String, Long> items = new HashMap<>();
    private final long[] slots;

    public Update(int slots) {
      this.slots = new long[slots];
    }

    @Override
    public Long call() {
      long total = items.merge("gold", 1L, Long::sum);
      for (long slot : slots) {
        total += slot;
      }
      return total;
    }
  }

  @Param({"0", "64", "1000"})
  public int slots;

  private Callable<?> plain;
  private Callable<?> checked;
  private ExecutorService worker;

  @Setup
  public void load() throws ReflectiveOperationException {
    URL classes = getClass().getProtectionDomain().getCodeSource().getLocation();
    var loader = new WeavingLoader(List.of(), List.of(classes), getClass().getClassLoader());
    plain = new Update(slots);
    checked =
        (Callable<?>)
            loader.loadClass(Update.class.getName()).getConstructor(int.class).newInstance(slots);
    worker = Executors.newSingleThreadExecutor();
  }

  @TearDown
  public void stop() {
    worker.shutdown();
  }

  @Benchmark
  public Object bare() throws Exception {
    return plain.call();
  }

  /** All that it would take to abandon the loop's own thread. */
  @Benchmark
  public Object marked() throws Exception {
    return watch(plain);
  }

  /** What a node does. */
  @Benchmark
  public Object woven() throws Exception {
    return watch(checked);
  }

  /** The loop lends the run to a thread that it could abandon, and so keeps its own. */
  @Benchmark
  public Object handedOver() throws Exception {
    return worker.submit(plain).get(CODE.limitMs(), TimeUnit.MILLISECONDS);
  }

  private static Object watch(Callable<?> code) throws Exception {
    ActorThread thread = ActorThread.enter(CODE, 0, code);
    try {
      return code.call();
    } finally {
      thread.exit();
    }
  }
}
