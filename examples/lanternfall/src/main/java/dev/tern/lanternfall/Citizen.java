package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Hosts;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Letter;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.parts.Bulletin;
import dev.tern.parts.Bulletin.Mail;
import dev.tern.parts.FriendList;
import dev.tern.parts.Mailbox;
import dev.tern.parts.SeasonBoard;
import dev.tern.parts.UniqueName;
import dev.tern.parts.ValueIndex;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What others see of a {@link Player}, under the same key. It is made of the library's ready parts:
 * a nickname that is his alone and that others can search for, a place on the season's board, and
 * the mail that goes to all. His friends are the {@link FriendList} of that key.
 */
@Actor(Instances.SINGLE)
@Hosts({UniqueName.class, ValueIndex.class, SeasonBoard.class, Bulletin.class, FriendList.class})
public class Citizen {
  static final String BULLETIN = "all";
  private static final String NICKNAME = "nickname";
  private static final int MAX_NICKNAME_CHARS = 24;
  private static final int MOST_FOUND = 20;
  private static final ValueIndex NICKNAMES = new ValueIndex("nicknames");

  private Optional<String> nickname = Optional.empty();
  private Mailbox mail = new Mailbox();

  /** Takes a nickname and frees his last one, or does neither. */
  @Task
  public static CompletableFuture<Void> rename(TaskContext context, String wanted) {
    String key = context.key();
    Letter claim = UniqueName.to(NICKNAME, wanted).claim(key);
    return CitizenRef.of(context, key)
        .nickname()
        .thenCompose(
            last -> {
              Letter own = CitizenRef.to(key).takeNickname(last, wanted);
              return last.map(it -> UniqueName.to(NICKNAME, it).release(key))
                  // The same name may only be spelt anew.
                  .filter(release -> !release.key().equals(claim.key()))
                  .map(release -> context.together(own, claim, release))
                  .orElseGet(() -> context.together(own, claim));
            });
  }

  @Internal
  @Update
  public void takeNickname(UpdateContext context, Optional<String> last, String wanted) {
    if (wanted.length() > MAX_NICKNAME_CHARS) {
      throw new Rejected("a nickname has at most " + MAX_NICKNAME_CHARS + " characters");
    }
    if (!nickname.equals(last)) {
      throw new Rejected("the nickname has just been changed; try again");
    }
    nickname = Optional.of(wanted);
    context.send(NICKNAMES.put(context.key(), wanted.toLowerCase(Locale.ROOT)));
  }

  @Query
  public Optional<String> nickname() {
    return nickname;
  }

  /** The keys of the first players whose nicknames begin so. */
  @Task
  public static CompletableFuture<List<String>> search(TaskContext context, String prefix) {
    return NICKNAMES
        .startingWith(prefix.toLowerCase(Locale.ROOT))
        .first(context, MOST_FOUND)
        .thenApply(hits -> hits.stream().map(ValueIndex.Hit::id).toList());
  }

  /** Posts the points of a match. The season's best count. */
  @Update
  public void score(UpdateContext context, int points) {
    context.send(boardAt(context.now()).post(context.key(), points));
  }

  /** His place in this season, once he has scored. */
  @Task
  public static CompletableFuture<Optional<SeasonBoard.Row>> rank(TaskContext context) {
    return boardAt(context.now()).rowOf(context, context.key());
  }

  static SeasonBoard boardAt(Instant time) {
    return SeasonBoard.at(time, "season", Instant.EPOCH, Duration.ofDays(90));
  }

  /** Fetches what has been sent to all, and returns what he has not opened. */
  @Task
  public static CompletableFuture<List<Mail>> checkMail(TaskContext context) {
    return Bulletin.fetch(context, BULLETIN, 0)
        .thenCompose(CitizenRef.of(context, context.key())::deliver);
  }

  @Internal
  @Update
  public List<Mail> deliver(Context context, List<Mail> fetched) {
    mail.add(context, fetched);
    return mail.unopened(context);
  }

  /** Opens a mail. Its gold reaches his account once. */
  @Update
  public void open(UpdateContext context, long number) {
    long gold = mail.open(context, number).gifts().getOrDefault("gold", 0L);
    context.send(PlayerRef.to(context.key()).earn(gold));
  }
}
