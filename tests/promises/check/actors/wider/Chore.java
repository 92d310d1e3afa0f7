package probes;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** What an update does besides appending its entry. All but the first two are bugs. */
public enum Chore {
  NOTHING,
  COMPUTE,
  SPIN,
  BLOCK,
  HOARD,
  THROW;

  /** COMPUTE takes about 2 ms, and its result keeps a compiler from leaving it out. */
  long run() {
    long x = 1;
    switch (this) {
      case NOTHING -> {}
      case COMPUTE -> {
        for (int i = 0; i < 1_000_000; i++) x = stir(x);
      }
      case SPIN -> {
        while (x != 0) x = stir(x);
      }
      case BLOCK -> {
        while (true) LockSupport.parkNanos(1_000_000_000);
      }
      case HOARD -> {
        List<byte[]> hoard = new ArrayList<>();
        while (true) hoard.add(new byte[100_000]);
      }
      case THROW -> throw new IllegalStateException("the password is swordfish");
    }
    return x;
  }

  private static long stir(long x) {
    x ^= x << 13;
    x ^= x >>> 7;
    return x ^ (x << 17);
  }
}
