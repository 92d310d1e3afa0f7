package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Store;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * What shows that a store has gone back, and which store that is. Retired nodes on old disks can
 * run a second store beside the sound one, and what they find says nothing about that.
 *
 * @param seen what was committed, and is not in the store
 * @param coldStarts the ids of that store's groups, as in {@link Store.Fence}
 */
record RollbackEvidence(String seen, List<Long> coldStarts) {
  static final RollbackEvidence NONE = new RollbackEvidence("", List.of());

  /** For what stops a region on whichever store, and for a database, which has no such ids. */
  static RollbackEvidence ofAnyStore(String seen) {
    return new RollbackEvidence(seen, List.of(Store.NO_COLD_START));
  }

  boolean isAbout(Collection<Long> own) {
    return coldStarts.contains(Store.NO_COLD_START) || !Collections.disjoint(coldStarts, own);
  }

  static RollbackEvidence read(Input in) {
    return new RollbackEvidence(in.readString(), in.readList(Input::readLong));
  }

  void write(Output out) {
    out.writeString(seen).writeList(coldStarts, (id, to) -> to.writeLong(id));
  }
}
