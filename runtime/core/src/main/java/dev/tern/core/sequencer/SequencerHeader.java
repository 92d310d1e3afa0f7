package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;

/** What {@link CopyReplicator#writeHeader} writes, for one who has no actor at hand. */
public final class SequencerHeader {
  private SequencerHeader() {}

  public static void skip(Input in) {
    var _ = in.readList(each -> CopyProgress.read(each, 0));
  }
}
