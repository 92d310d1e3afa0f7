package dev.tern.server.guard;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes a virtual thread has allocated, which the JVM counts only for its carriers.
 * It is charged what a carrier has allocated between two looks that both found it there.
 */
final class CarrierAllocation implements LongSupplier {
  /** By name. It has no lock, at which a virtual thread could lose its carrier. */
  private static final Map<String, Thread> CARRIERS = new ConcurrentSkipListMap<>();

  private final Thread virtual;
  private @Nullable String lastCarrier;
  private long lastCarrierBytes;
  private long bytes;

  CarrierAllocation(Thread virtual) {
    this.virtual = virtual;
  }

  @Override
  public long getAsLong() {
    String name = SpareCarriers.carrierOf(virtual);
    if (name != null && carrier(name) instanceof Thread carrier) {
      long carrierBytes = RunMemory.allocatedBytes(carrier);
      bytes += name.equals(lastCarrier) ? Math.max(0, carrierBytes - lastCarrierBytes) : 0;
      lastCarrierBytes = carrierBytes;
    }
    lastCarrier = name;
    return bytes;
  }

  private static @Nullable Thread carrier(String name) {
    if (!CARRIERS.containsKey(name)) {
      CARRIERS.values().removeIf(it -> !it.isAlive());
      ThreadGroup root = Thread.currentThread().getThreadGroup();
      while (root.getParent() != null) {
        root = root.getParent();
      }
      Thread[] all = new Thread[2 * root.activeCount()];
      for (int i = root.enumerate(all) - 1; i >= 0; i--) {
        if (all[i].getName().equals(name)) {
          CARRIERS.put(name, all[i]);
        }
      }
    }
    return CARRIERS.get(name);
  }
}
