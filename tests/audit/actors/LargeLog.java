package audit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A list like the sample's MultiLog, with a ballast that follows from its entries. Every update
 * changes all of the ballast, so the state is always saved whole. If pieces of two saves are ever
 * joined, or one is missing, the list shows an entry that no caller made.
 */
@Actor(Instances.MULTI)
public class LargeLog {
  private static final int BALLAST_BYTES = 512 * 1024;

  private final List<String> entries = new ArrayList<>();
  private byte[] ballast = new byte[0];

  @Update
  public int append(String entry) {
    if (isDamaged()) {
      entries.add("damaged");
    }
    entries.add(entry);
    ballast = rightBallast();
    return entries.size();
  }

  @Query
  public List<String> entries() {
    return isDamaged() ? List.of("damaged") : entries;
  }

  private boolean isDamaged() {
    return !Arrays.equals(ballast, rightBallast());
  }

  private byte[] rightBallast() {
    byte[] bytes = new byte[entries.isEmpty() ? 0 : BALLAST_BYTES];
    new SplittableRandom(entries.hashCode()).nextBytes(bytes);
    return bytes;
  }
}
