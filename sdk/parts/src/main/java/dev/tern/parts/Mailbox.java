package dev.tern.parts;

import dev.tern.api.Context;
import dev.tern.api.Rejected;
import dev.tern.parts.Bulletin.Mail;
import java.util.ArrayList;
import java.util.List;

/**
 * One player's mail from one {@link Bulletin}, as a field of his actor. So the update that opens a
 * mail can add its gifts to his own state, and they come once.
 */
public final class Mailbox {
  private List<Mail> unopened = new ArrayList<>();
  private long lastNumber;

  /** What to {@linkplain Bulletin#fetch fetch} after. */
  public long lastNumber() {
    return lastNumber;
  }

  /** Takes what was fetched, but none twice. Give it only that, and nothing that a player sends. */
  public void add(Context context, List<Mail> fetched) {
    for (Mail mail : fetched) {
      if (mail.number() > lastNumber) {
        unopened.add(mail);
        lastNumber = mail.number();
      }
    }
    unopened = new ArrayList<>(unopened(context));
  }

  public List<Mail> unopened(Context context) {
    return unopened.stream().filter(it -> it.expires().isAfter(context.now())).toList();
  }

  /**
   * Takes a mail out.
   *
   * @throws Rejected if it has been opened, or has expired
   */
  public Mail open(Context context, long number) {
    Mail mail =
        unopened(context).stream()
            .filter(it -> it.number() == number)
            .findAny()
            .orElseThrow(() -> new Rejected("there is no such mail, or no longer"));
    unopened.remove(mail);
    return mail;
  }
}
