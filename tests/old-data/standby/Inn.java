package old;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Survives;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** Notes what it is told, and who comes and goes. */
@Actor(Instances.SINGLE)
public class Inn {
  private final List<String> entries = new ArrayList<>();

  @Update
  public int append(String entry) {
    entries.add(entry);
    return entries.size();
  }

  @Update
  @Survives(Survives.Loss.REGION)
  public void buy(String entry) {
    entries.add(entry);
  }

  @Query
  @Presence(joined = "arrive", left = "depart")
  public void attend(String player) {}

  @Internal
  @Update
  public void arrive(String player) {
    entries.add(player + " came");
  }

  @Internal
  @Update
  public void depart(String player) {
    entries.add(player + " left");
  }

  @Query
  public List<String> entries() {
    return entries;
  }
}
