package dev.tern.testkit.rooms;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Events;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.testkit.rooms.RoomChronicle.Happening;
import dev.tern.testkit.rooms.RoomChronicle.Occasion;
import java.util.concurrent.CompletableFuture;

/** A {@link RoomChronicle} as a single-instance actor. */
@Actor(Instances.SINGLE)
public class SingleRoom {
  private RoomChronicle chronicle = new RoomChronicle();

  @Query
  @Presence(joined = "arrive", left = "depart")
  public void attend(String player) {}

  @Internal
  @Update
  public void arrive(Context context, String player) {
    chronicle.note(context, Occasion.JOINED, player);
  }

  @Internal
  @Update
  public void depart(Context context, String player) {
    chronicle.note(context, Occasion.LEFT, player);
  }

  @Internal
  @Update
  public void note(Context context, Occasion occasion) {
    chronicle.note(context, occasion, "");
  }

  @Update
  public void open(UpdateContext context) {
    chronicle.open(context, SingleRoomRef.self().note(Occasion.TICKED));
  }

  @Update
  public void setPayout(UpdateContext context, long atMs) {
    chronicle.setPayout(context, atMs, SingleRoomRef.self().note(Occasion.PAID));
  }

  @Update
  public void touch() {}

  @Query
  public Events<Happening> happenings(long after) {
    return chronicle.log.after(after);
  }

  @Task
  public static CompletableFuture<Void> trade(TaskContext context, String other) {
    return context.together(
        SingleRoomRef.to(context.key()).touch(), SingleRoomRef.to(other).touch());
  }
}
