package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.OnLoad;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An actor with every hook and every effect, which writes down what happens to it. */
@Actor(Instances.SINGLE)
public class Diary {
  private final List<String> lines = new ArrayList<>();
  private boolean stubborn;
  private final transient Greeter greeter;
  private transient boolean loaded;

  public Diary(Greeter greeter) {
    this.greeter = greeter;
  }

  @OnLoad
  void load() {
    loaded = true;
  }

  @OnCreate
  void open(UpdateContext context) {
    lines.add(greeter.greet(context.key()));
  }

  @OnDelete
  void close() {
    if (stubborn) {
      throw new Rejected("not yet");
    }
  }

  @Update
  public void note(String line, byte[] padding) {
    lines.add(line);
  }

  @Update
  public void decline() {
    throw new Rejected("no");
  }

  @Update
  public void write(UpdateContext context, String to, String line, int paddingBytes) {
    context.send(DiaryRef.to(to).note(line, new byte[paddingBytes]));
  }

  @Update
  public void writeThrough(UpdateContext context, String hub, String to, String line, int bytes) {
    context.send(DiaryRef.to(hub).write(to, line, bytes));
  }

  /** Sends a line on its way, to be noted by the last of the route. */
  @Update
  public void pass(UpdateContext context, List<String> route, String line, byte[] padding) {
    DiaryRef.Letters next = DiaryRef.to(route.getFirst());
    context.send(
        route.size() == 1
            ? next.note(line, padding)
            : next.pass(route.subList(1, route.size()), line, padding));
  }

  @Update
  public void noteLater(UpdateContext context, String to, String line, Duration delay) {
    context.remind(line, delay, DiaryRef.to(to).note(line, new byte[0]));
  }

  @Update
  public void noteSoon(UpdateContext context, String line, Duration delay) {
    context.startTimer(line, delay, DiaryRef.self().note(line, new byte[0]));
  }

  @Update
  public void burn(UpdateContext context, boolean inVain) {
    stubborn = inVain;
    lines.clear();
    context.delete();
  }

  @Query
  public List<String> lines() {
    return loaded ? lines : List.of("not loaded");
  }

  @Task
  public static CompletableFuture<Void> lookUp(TaskContext context, String name) {
    return context
        .blocking(
            () ->
                switch (name) {
                  case "nobody" -> throw new Rejected("there is nobody");
                  case "offline" -> throw new IOException("no route");
                  default -> context.service(Greeter.class).greet(name);
                })
        .thenCompose(line -> DiaryRef.of(context, context.key()).note(line, new byte[0]));
  }
}
