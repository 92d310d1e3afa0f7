package dev.tern.testkit.aftermath;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnCreate;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** Sends a foul gift as it comes to be, though none of its updates takes a context. */
@Actor(Instances.MULTI)
public class Booth {
  private long visits;

  @OnCreate
  void announce(UpdateContext context) {
    context.send(PouchRef.to("x").earn(1, true));
  }

  @Update
  public long visit() {
    return ++visits;
  }
}
