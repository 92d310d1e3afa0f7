package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Players from all over the world, with a chat and a shared beacon. It is multi-instance: members
 * see their own actions at once, even while their region is cut off, and others' a moment later.
 */
@Actor(Instances.MULTI)
public class Guild {
  static final int MAX_MEMBERS = 200;
  static final int MESSAGES_KEPT = 50;
  static final int MAX_MESSAGE_CHARS = 280;

  /** One line of the chat. */
  public record Message(String author, String text, Instant sentAt) {}

  private long light;
  private final Set<String> members = new LinkedHashSet<>();
  private final List<Message> chat = new ArrayList<>();
  private final transient ChatFilter filter;

  public Guild(ChatFilter filter) {
    this.filter = filter;
  }

  /** Adds a member, and returns how many there are. */
  @Update
  public int enlist(String player) {
    if (members.size() >= MAX_MEMBERS && !members.contains(player)) {
      throw new Rejected("the guild is full");
    }
    members.add(player);
    return members.size();
  }

  /** Removes a member, and returns whether there was one. */
  @Update
  public boolean resign(String player) {
    return members.remove(player);
  }

  /** Adds a lantern to the beacon, and returns how many it holds. */
  @Update
  public long kindle(String player) {
    requireMember(player);
    return ++light;
  }

  @Update
  public void say(Context context, String player, String text) {
    requireMember(player);
    if (text.length() > MAX_MESSAGE_CHARS) {
      throw new Rejected("a message has at most " + MAX_MESSAGE_CHARS + " characters");
    }
    chat.add(new Message(player, filter.clean(text), context.now()));
    if (chat.size() > MESSAGES_KEPT) {
      chat.removeFirst();
    }
  }

  /**
   * Turns the beacon's light into gold for every member, and returns what each gets. Two regions
   * may both do so tentatively, but only the confirmed update sends anything.
   */
  @Update
  public long shareOut(UpdateContext context) {
    if (members.isEmpty() || light < members.size()) {
      throw new Rejected("the beacon is too dim");
    }
    long share = light / members.size();
    light -= share * members.size();
    for (String member : members) {
      context.send(
          PlayerRef.to(member).earn(share).orElse(TreasuryRef.to(Treasury.CROWN).deposit(share)));
    }
    return share;
  }

  /** The members, in the order that they came. */
  @Query
  public Set<String> members() {
    return members;
  }

  @Query
  public long light() {
    return light;
  }

  /** The latest messages, oldest first. */
  @Query
  public List<Message> chat() {
    return chat;
  }

  private void requireMember(String player) {
    if (!members.contains(player)) {
      throw new Rejected(player + " is not a member");
    }
  }
}
