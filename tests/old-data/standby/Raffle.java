package old;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.List;

/** Its results are so large that a thousand make a region store its own. */
@Actor(Instances.MULTI)
public class Raffle {
  private int drawn;

  /** Returns the ticket's number, and its small print. */
  @Update
  public List<String> draw() {
    return List.of(Integer.toString(++drawn), "x".repeat(4000));
  }

  @Query
  public int drawn() {
    return drawn;
  }
}
