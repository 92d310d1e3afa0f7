package dev.tern.server.guard;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * About how many bytes a virtual thread has allocated, which the JVM counts only for its carriers.
 * It is charged what a carrier has allocated between two looks that both found it there.
 */
final class CarrierAllocation implements LongSupplier {
  private final Thread virtual;
  private @Nullable Thread lastCarrier;
  private long lastCarrierBytes;
  private long bytes;

  CarrierAllocation(Thread virtual) {
    this.virtual = virtual;
  }

  @Override
  public long getAsLong() {
    Thread carrier = SpareCarriers.carrierOf(virtual);
    if (carrier != null) {
      long carrierBytes = RunMemory.allocatedBytes(carrier);
      bytes += carrier.equals(lastCarrier) ? Math.max(0, carrierBytes - lastCarrierBytes) : 0;
      lastCarrierBytes = carrierBytes;
    }
    lastCarrier = carrier;
    return bytes;
  }
}
