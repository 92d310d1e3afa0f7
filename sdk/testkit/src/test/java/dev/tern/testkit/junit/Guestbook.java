package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.ArrayList;
import java.util.List;

@Actor(Instances.MULTI)
public class Guestbook {
  private final List<String> names = new ArrayList<>();

  @Update
  public void sign(String name) {
    names.add(name);
  }

  @Update
  public void wipe(UpdateContext context) {
    context.clear();
  }

  @Query
  public List<String> names() {
    return names;
  }
}
