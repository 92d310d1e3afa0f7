package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.core.link.CommitMark;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Which batches a copy of a shard holds, as its {@link CommitHistory} has stored that.
 *
 * @param ends the last batch of each of the latest epochs that wrote, oldest first
 */
public record StoredMarks(List<CommitMark> ends) {
  public static final StoredMarks NONE = new StoredMarks(List.of());

  public static StoredMarks in(List<Store.Entry> rows) {
    List<CommitMark> ends = new ArrayList<>();
    StoppedStore.valueIn(rows, StoreKeys.earlierMarks())
        .ifPresent(it -> ends.addAll(new Input(it).readList(CommitMark::read)));
    StoppedStore.valueIn(rows, StoreKeys.lastMark())
        .ifPresent(it -> ends.add(CommitMark.read(new Input(it))));
    return new StoredMarks(List.copyOf(ends));
  }

  public CommitMark last() {
    return ends.isEmpty() ? CommitMark.NONE : ends.getLast();
  }

  /** A batch of an epoch that it no longer lists counts as held. */
  public boolean holds(CommitMark mark) {
    return mark.equals(CommitMark.NONE)
        || ends.stream().anyMatch(it -> it.covers(mark))
        || hasOutrun(mark.epoch());
  }

  /** Whether the two are of one history, but for how far the other's last epoch went. */
  public boolean sharesPastWith(StoredMarks other) {
    CommitMark theirs = other.last();
    CommitMark before = other.endBefore(theirs.epoch());
    return ends.stream().noneMatch(it -> it.epoch() == theirs.epoch() && !it.sameRun(theirs))
        && (endBefore(theirs.epoch()).equals(before) || hasOutrun(before.epoch()));
  }

  private CommitMark endBefore(long epoch) {
    return ends.stream()
        .filter(it -> it.epoch() < epoch)
        .reduce(CommitMark.NONE, CommitMark::orLater);
  }

  private boolean hasOutrun(long epoch) {
    return ends.size() > CommitHistory.KEPT_EPOCHS && epoch < ends.getFirst().epoch();
  }
}
