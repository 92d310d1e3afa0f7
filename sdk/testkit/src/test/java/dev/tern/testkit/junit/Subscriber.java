package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.EventLog;
import dev.tern.api.Events;
import dev.tern.api.Expires;
import dev.tern.api.Instances;
import dev.tern.api.OnCreate;
import dev.tern.api.OnDelete;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

@Expires(after = 10, unit = ChronoUnit.MINUTES)
@Actor(Instances.SINGLE)
public class Subscriber {
  private String email = "";
  private int gold;
  private EventLog<String> news = new EventLog<>();

  @OnCreate
  void welcome() {
    gold += 100;
  }

  @OnDelete
  void takeLeave(UpdateContext context) {
    context.send(GuestbookRef.to("left").sign(email));
  }

  @Update
  public int signUp(UpdateContext context, String address) {
    if (!email.isEmpty()) {
      throw new Rejected("taken");
    }
    email = address;
    news.publish(context, address);
    context.remind("gift", Duration.ofMinutes(1), SubscriberRef.self().gift());
    return gold;
  }

  @Update
  public long announce(UpdateContext context, String text) {
    return news.publish(context, text);
  }

  @Update
  public void gift() {
    gold++;
  }

  @Update
  public void close(UpdateContext context, boolean regret) {
    context.clear();
    if (regret) {
      throw new Rejected("not yet");
    }
  }

  @Query
  public String email() {
    return email;
  }

  @Query
  public Events<String> news(long after) {
    return news.after(after);
  }
}
