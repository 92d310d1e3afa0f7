package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import java.util.Comparator;

/**
 * Says that an actor has been erased. Every region and every backup keeps it, so that no restore
 * brings back an earlier state.
 *
 * @param version that of the deletion
 */
public record Erasure(ActorId actor, Lineage lineage, long version) {
  /** Neither falls in a cluster, and one that succeeds it counts its regions too. */
  private static final Comparator<Lineage> IN_TIME =
      Comparator.comparingInt(Lineage::regions).thenComparingInt(Lineage::era);

  /** Whether a state of the actor came before this. An operator may have put back a later one. */
  public boolean covers(Lineage readIn, long stateVersion) {
    int order = IN_TIME.compare(readIn, lineage);
    return order < 0 || (order == 0 && stateVersion < version);
  }

  public static Erasure read(byte[] bytes) {
    Input in = new Input(bytes);
    return new Erasure(ActorId.read(in), Lineage.read(in), in.readVarLong());
  }

  public byte[] toBytes() {
    Output out = new Output();
    actor.write(out);
    return lineage.write(out).writeVarLong(version).toBytes();
  }
}
