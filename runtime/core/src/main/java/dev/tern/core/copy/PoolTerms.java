package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.state.ClientOutcomes;
import java.util.ArrayDeque;

/**
 * Where a pool's floor has stood during the last term. A gateway's floor says only that the gateway
 * has heard, so the results and keys below it are kept for a whole term more, for its players.
 */
final class PoolTerms {
  private static final long STEP_S = 120;

  private record Floor(long atS, long number) {}

  private final ArrayDeque<Floor> floors = new ArrayDeque<>(0);

  /** False once a sweep has found no page of keys. Like the two after it, it is not saved. */
  boolean mayHavePages = true;

  /** Below which number the last sweep deleted, and the earliest page added to while one runs. */
  long sweptBelow;

  long addedFromS = NOT_SWEEPING;

  static final long NOT_SWEEPING = -1;

  /** Notes the floor, and returns where it stood a term ago, or 0 if that has been returned. */
  long advance(long nowS, long floor) {
    long expired = 0;
    while (!floors.isEmpty() && nowS - floors.element().atS() >= ClientOutcomes.KEPT_S) {
      expired = floors.remove().number();
    }
    if (floors.isEmpty() || nowS - floors.getLast().atS() >= STEP_S) {
      floors.add(new Floor(nowS, floor));
    }
    return expired;
  }

  static PoolTerms read(Input in) {
    PoolTerms terms = new PoolTerms();
    Floor last = new Floor(0, 0);
    for (int left = in.readCount(); left > 0; left--) {
      last = new Floor(last.atS() + in.readVarLong(), last.number() + in.readVarLong());
      terms.floors.add(last);
    }
    return terms;
  }

  void write(Output out) {
    out.writeVarLong(floors.size());
    Floor last = new Floor(0, 0);
    for (Floor it : floors) {
      out.writeVarLong(it.atS() - last.atS()).writeVarLong(it.number() - last.number());
      last = it;
    }
  }
}
