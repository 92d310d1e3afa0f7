package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.LogPoint;

/**
 * How far the last fill of a standby's group has come. It answers each {@link FillStep}.
 *
 * @param term under which it began, or 0 if none has
 * @param at the end of the region's log that it has applied
 */
public record FillState(long term, LogPoint at, FillPage.Place next) {
  public static final FillState NONE = new FillState(0, LogPoint.START, FillPage.Place.START);

  public static FillState read(Input in) {
    return new FillState(in.readVarLong(), LogPoint.read(in), FillPage.Place.read(in));
  }

  Output write(Output out) {
    return next.write(at.write(out.writeVarLong(term)));
  }
}
