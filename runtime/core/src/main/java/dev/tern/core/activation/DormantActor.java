package dev.tern.core.activation;

import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.shard.CopyMemory;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;

/** What stays in memory of a copy or sequencer whose unfinished business is all in the store. */
final class DormantActor implements CopyMemory.Sleeper {
  private static final int OVERHEAD_BYTES = 200;

  /** A load that takes longer waits for a store that is away, and must not hold up the others. */
  private static final int LOAD_MS = 1000;

  private final Activations<?> among;
  private final ActorType<?> type;
  private final ActorId id;
  private final WakeConditions terms;
  private boolean dormant = true;
  private boolean loading;
  private long wokenAtMs;

  DormantActor(Activations<?> among, ActorType<?> type, ActorId id, WakeConditions terms) {
    this.among = among;
    this.type = type;
    this.id = id;
    this.terms = terms;
    count(1);
  }

  boolean mayHaveUpdates() {
    return terms.updates() != 0;
  }

  void end() {
    dormant = false;
    count(-1);
  }

  @Override
  public boolean dormant() {
    return dormant;
  }

  @Override
  public boolean worthWaking(long nowMs) {
    return nowMs >= terms.untilMs()
        && !among.shard().closed()
        && among.shard().storeTrouble() == null
        && !cutOff();
  }

  /** Whether the region that it waits for is out of reach. */
  boolean cutOff() {
    Shard shard = among.shard();
    return terms.region() != 0
        && !shard.reaches(shard.host().cluster().topology().successor(terms.region()));
  }

  @Override
  public void wake() {
    wokenAtMs = among.shard().host().loop().millis();
    if (among.role() == StoreKeys.Role.COPY) {
      among.shard().run(this::load);
    } else {
      among
          .shard()
          .host()
          .sequencerWakes()
          .add(among.shard(), it -> among.activate(type, id).submit(it, () -> {}));
    }
  }

  @Override
  public boolean loading(long nowMs) {
    return loading && nowMs - wokenAtMs < LOAD_MS;
  }

  private void load() {
    loading = true;
    among.activate(type, id).submit(() -> loading = false);
  }

  private void count(int sign) {
    among.shard().host().copyMemory().names().take(sign * (long) (OVERHEAD_BYTES + id.keyBytes()));
    among.shard().host().stats().addBacklog(sign * Math.max(0, terms.updates()));
  }
}
