package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** An actor whose updates can be slow, can fail halfway, or can make it as large as they like. */
@Actor(Instances.MULTI)
public class Vault {
  private long entries;
  private boolean open;
  private List<byte[]> hoard = new ArrayList<>();

  @Update
  public void enter() {
    entries++;
  }

  /** Takes 5 ms on a starved process. */
  @Update
  public void audit() {
    for (int i = 0; i < 100; i++) {
      Effort.spend();
    }
    entries++;
  }

  /** Takes 1 ms there, which is too short to be counted as a slow call. */
  @Update
  public void tally() {
    Effort.spendMs(1);
    entries++;
  }

  @Update
  public void stumble() {
    entries++;
    throw new IllegalStateException("this must be undone");
  }

  @Update
  public void keep(byte[] goods) {
    entries++;
    hoard.add(goods);
  }

  @Update
  public void open() {
    open = true;
  }

  @Update
  public void growIfOpen(int bytes) {
    entries++;
    if (open) {
      hoard.add(new byte[bytes]);
    }
  }

  @Query
  public long entries() {
    return entries;
  }
}
