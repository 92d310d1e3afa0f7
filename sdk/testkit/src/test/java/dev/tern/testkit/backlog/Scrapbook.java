package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A state that keeps all that it is sent. */
@Actor(Instances.MULTI)
public class Scrapbook {
  private final List<byte[]> pictures = new ArrayList<>();

  @Update
  public void paste(byte[] picture) {
    pictures.add(picture);
  }

  @Query
  public int size() {
    return pictures.size();
  }
}
