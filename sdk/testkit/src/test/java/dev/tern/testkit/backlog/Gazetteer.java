package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnLoad;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.RunStopped;

/** Once it is vast, each load of it is stopped, as late as a node would. */
@Actor(Instances.SINGLE)
public class Gazetteer {
  private boolean vast;

  @OnLoad
  void index() {
    if (vast) {
      Effort.spendMs(450);
      throw new RunStopped(RunStopped.Kind.SPINNING);
    }
  }

  @Update
  public void enlarge() {
    vast = true;
  }

  @Update
  public void enlargeOther(UpdateContext context, String other) {
    context.send(GazetteerRef.to(other).enlarge());
  }
}
