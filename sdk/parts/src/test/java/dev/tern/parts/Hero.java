package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Hosts;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A player of a game that uses every part. */
@Actor(Instances.SINGLE)
@Hosts({
  UniqueName.class,
  ValueIndex.class,
  FriendList.class,
  Matchmaker.class,
  SeasonBoard.class,
  Bulletin.class
})
public class Hero {
  static final ValueIndex NAMES = new ValueIndex("names");
  static final ValueIndex GOLD = new ValueIndex("gold");

  private Mailbox mail = new Mailbox();
  private final List<String> matches = new ArrayList<>();
  private long gold;

  @Task
  public static CompletableFuture<Void> rename(TaskContext context, String name) {
    return context.together(
        HeroRef.to(context.key()).named(name),
        UniqueName.to("nickname", name).claim(context.key()));
  }

  @Update
  public void named(UpdateContext context, String name) {
    context.send(NAMES.put(context.key(), name));
  }

  @Update
  public long earn(UpdateContext context, long amount) {
    gold += amount;
    context.send(GOLD.put(context.key(), gold));
    return gold;
  }

  @Update
  public void retire(UpdateContext context) {
    context.send(GOLD.remove(context.key()));
  }

  @Update
  public void score(UpdateContext context, SeasonBoard board, int first, int count) {
    for (int i = first; i < first + count; i++) {
      context.send(board.post("p" + i, i * 7919L % 701));
    }
  }

  @Task
  public static CompletableFuture<List<Bulletin.Mail>> checkMail(TaskContext context) {
    HeroRef self = HeroRef.of(context, context.key());
    return Bulletin.fetch(context, "all", 0).thenCompose(self::deliver);
  }

  @Internal
  @Update
  public List<Bulletin.Mail> deliver(Context context, List<Bulletin.Mail> fetched) {
    mail.add(context, fetched);
    return mail.unopened(context);
  }

  @Update
  public long open(UpdateContext context, long number) {
    return earn(context, mail.open(context, number).gifts().getOrDefault("gold", 0L));
  }

  @Update
  public void begin(List<String> players) {
    matches.add(String.join("+", players));
  }

  @Update
  public void host(UpdateContext context, String log, List<String> players) {
    context.send(HeroRef.to(log).begin(players));
  }

  @Query
  public List<String> matches() {
    return matches;
  }
}
