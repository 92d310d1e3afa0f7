package dev.tern.store.raft.group.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import dev.tern.core.port.Loop;
import java.lang.invoke.MethodHandles;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Where JRaft sends a group's odd jobs. It owns no thread. The one job on the path of every entry,
 * waking the replicators, goes straight to the loop that must send the messages anyway; the others
 * may block, and go to the background.
 */
public final class GroupPool extends ThreadPoolExecutor {
  private static final AtomicLong NEXT_ID = new AtomicLong();

  static {
    // JRaft would keep a thread for each core in each of these pools, and reads these only once.
    setDefault("jraft.available_processors", "1");
    setDefault("jraft.internal.closure.threadpool.size.min", "0");
    setDefault("jraft.append.entries.threads.send", "1");
    setDefault("jraft.max.append.entries.tasks.per.thread", "16");
    // Its reader of snapshot files grows the buffer by this much at a time, copying it each time.
    setDefault("jraft.byte_buf.size", Integer.toString(1 << 20));
    // Each store's loop would keep 256 buffers of its appends for good, of up to 4 MiB each.
    setDefault("jraft.max_collector_size_per_thread", "4");
    // Only now, since its node's class may read those.
    SamplingSignal.keepDuring(() -> MethodHandles.lookup().ensureInitialized(NodeImpl.class));
  }

  private final Loop loop;
  private final Executor background;

  private GroupPool(Loop loop, Executor background) {
    super(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>());
    this.loop = loop;
    this.background = background;
  }

  /**
   * Returns the id under which JRaft must run this replica. JRaft keeps pools in a table for the
   * whole process, so the id is unique in it; replicas know each other by the group's name.
   */
  public static String register(String group, Loop loop, Executor background) {
    String id = group + "-" + NEXT_ID.incrementAndGet();
    ThreadPoolsFactory.registerThreadPool(id, new GroupPool(loop, background));
    return id;
  }

  @Override
  public Future<?> submit(Runnable job) {
    FutureTask<Boolean> task = new FutureTask<>(job, true);
    if (job.getClass().getNestHost() == LogManagerImpl.class) {
      loop.execute(task);
    } else {
      background.execute(task);
    }
    return task;
  }

  private static void setDefault(String property, String value) {
    System.getProperties().putIfAbsent(property, value);
  }
}
