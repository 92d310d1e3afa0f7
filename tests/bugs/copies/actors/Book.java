package probes;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A shared actor whose updates are large. */
@Actor(Instances.MULTI)
public class Book {
  private String page = "";

  @Update
  public void write(String text) {
    page = text;
  }

  @Query
  public int length() {
    return page.length();
  }
}
