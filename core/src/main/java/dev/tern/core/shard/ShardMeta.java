package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;

/** What a shard stores about itself, as of its open batch. Every change saves the clock too. */
public final class ShardMeta {
  /** A batch that leaves anyway saves the clock this often, which bounds what a crash loses. */
  private static final int CLOCK_SAVE_S = 30;

  /**
   * The value under {@link Keys#META}.
   *
   * @param heir once the shard is sealed, the region that gets all it holds; otherwise 0
   * @param topologyVersion the least that a host must know of to open the shard
   * @param estateFetched whether it has the outcomes of its region's previous incarnation
   */
  record Stored(
      long clockS, boolean hasMemories, int heir, long topologyVersion, boolean estateFetched) {
    static final Stored FRESH = new Stored(1, false, 0, 0, false);

    static Stored read(Input in) {
      return new Stored(
          in.readVarLong(), in.readBoolean(), in.readVarInt(), in.readVarLong(), in.readBoolean());
    }

    byte[] toBytes() {
      return new Output()
          .writeVarLong(clockS)
          .writeBoolean(hasMemories)
          .writeVarLong(heir)
          .writeVarLong(topologyVersion)
          .writeBoolean(estateFetched)
          .toBytes();
    }
  }

  private final Shard shard;
  private final ShardClock clock;
  private Stored stored = Stored.FRESH;

  ShardMeta(Shard shard, ShardClock clock) {
    this.shard = shard;
    this.clock = clock;
  }

  /** Adds the clock to the open batch, if it is more than so far ahead of what was last saved. */
  public void saveClockIfAheadS(long mostS) {
    if (clock.nowS() - stored.clockS() > mostS) {
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /**
   * From this batch on, and in every later epoch, the shard takes no new actor or tentative update.
   */
  public void seal(int heir) {
    save(stored.hasMemories(), heir, stored.topologyVersion());
  }

  /** From this batch on, no host serves the shard that has not heard of this topology. */
  public void bindTo(Topology topology) {
    save(stored.hasMemories(), stored.heir(), topology.version());
  }

  public boolean aheadOf(Topology topology) {
    return stored.topologyVersion() > topology.version();
  }

  public boolean estateFetched() {
    return stored.estateFetched();
  }

  public void markEstateFetched() {
    save(new Stored(clock.nowS(), stored.hasMemories(), heir(), stored.topologyVersion(), true));
  }

  void restore(Stored found) {
    stored = found;
    clock.startAt(found.clockS());
  }

  int heir() {
    return stored.heir();
  }

  void markHasMemories() {
    if (!stored.hasMemories()) {
      save(true, stored.heir(), stored.topologyVersion());
    }
  }

  /** Says that a batch with writes is about to be sealed. */
  void joinBatch() {
    saveClockIfAheadS(CLOCK_SAVE_S - 1);
  }

  private void save(boolean hasMemories, int heir, long topologyVersion) {
    save(new Stored(clock.nowS(), hasMemories, heir, topologyVersion, stored.estateFetched()));
  }

  private void save(Stored next) {
    stored = next;
    shard.put(Keys.META, next.toBytes());
    shard.afterCommit(() -> clock.confirmed(next.clockS()));
  }
}
