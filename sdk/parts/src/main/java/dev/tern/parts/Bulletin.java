package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import dev.tern.api.Update;
import dev.tern.api.View;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Mail to all. It is stored once, and each player fetches what is new when he comes, so sending
 * costs the same for any number of them. Each region reads its own copy, also while it is cut off.
 */
@Actor(Instances.MULTI)
public class Bulletin {
  static final int MOST_MAILS = 100;

  /**
   * @param number rises with each mail of one bulletin
   * @param gifts how many of each of the game's things go with it
   */
  public record Mail(long number, String text, Map<String, Long> gifts, Instant expires) {}

  private final List<Mail> mails = new ArrayList<>();
  private long lastNumber;

  /**
   * What a {@link Mailbox} has yet to be given. A mail has its number only once it is confirmed.
   */
  public static CompletableFuture<List<Mail>> fetch(Tern tern, String bulletin, long after) {
    return BulletinRef.of(tern, bulletin).withView(View.CONFIRMED).after(after);
  }

  /** Returns the mail's number. */
  @Update
  public long send(Context context, String text, Map<String, Long> gifts, Duration lasts) {
    mails.removeIf(it -> !it.expires().isAfter(context.now()));
    if (mails.size() >= MOST_MAILS) {
      throw new Rejected(
          "a bulletin holds " + MOST_MAILS + " mails; withdraw one, or let it expire");
    }
    // By the time too, so that a restore which takes mails back gives no number twice.
    lastNumber = Math.max(lastNumber + 1, context.now().toEpochMilli());
    mails.add(new Mail(lastNumber, text, gifts, context.now().plus(lasts)));
    return lastNumber;
  }

  /** Those who have fetched it keep it. */
  @Update
  public boolean withdraw(long number) {
    return mails.removeIf(it -> it.number() == number);
  }

  @Query
  public List<Mail> after(Context context, long number) {
    return mails.stream()
        .filter(it -> it.number() > number && it.expires().isAfter(context.now()))
        .toList();
  }
}
