package audit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** As {@link Trap}, with a copy in every region. */
@Actor(Instances.MULTI)
public class MultiTrap {
  private final List<String> entries = new ArrayList<>();
  private boolean met;

  @Update
  public void act(String id, String how) {
    entries.add(id);
    Bugs.run(how);
  }

  /** Only the second goes wrong, so two regions that are cut off each journal one unharmed. */
  @Update
  public void meet(String id, String how) {
    entries.add(id);
    if (met) {
      Bugs.run(how);
    }
    met = true;
  }

  @Query
  public List<String> entries() {
    return entries;
  }
}
