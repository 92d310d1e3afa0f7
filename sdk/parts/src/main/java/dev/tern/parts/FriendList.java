package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.RestoreEra;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One player's friends and invitations, under his key. Two players are friends while each has added
 * the other. A list tells the other of each change by a letter, so both come to agree whatever
 * crosses, and each works on while the other is cut off.
 */
@Actor(Instances.SINGLE)
public class FriendList {
  static final int MOST_ADDED = 1000;

  /** Further invitations are not shown, and take no room. */
  static final int MOST_INVITATIONS = 200;

  private static final int MOST_NAME_CHARS = 100;

  /** How another player stands to this one. */
  public enum Relation {
    INVITED,
    INVITING,
    OFFLINE,
    ONLINE
  }

  private final NavigableSet<String> added = new TreeSet<>();
  private final NavigableSet<String> addedBy = new TreeSet<>();
  private final NavigableSet<String> online = new TreeSet<>();
  private boolean isOnline;

  /** The {@link RestoreEra} in which it last asked the others how they stand. */
  private int era;

  /** Invites a player, or accepts his invitation. */
  @Update
  public void add(UpdateContext context, String other) {
    if (other.equals(context.key()) || other.isEmpty() || other.length() > MOST_NAME_CHARS) {
      throw new Rejected(
          "a friend is another player, whose key has 1 to " + MOST_NAME_CHARS + " characters");
    }
    if (added.size() >= MOST_ADDED && !added.contains(other)) {
      throw new Rejected("a player may have " + MOST_ADDED + " friends and open invitations");
    }
    if (added.add(other)) {
      tell(context, other);
    }
  }

  /** Ends a friendship, or withdraws or declines an invitation. */
  @Update
  public void remove(UpdateContext context, String other) {
    boolean hadAdded = added.remove(other);
    if (addedBy.remove(other) || hadAdded) {
      online.remove(other);
      context.send(FriendListRef.to(other).removedBy(context.key()));
    }
  }

  @Query
  public SortedMap<String, Relation> all() {
    SortedMap<String, Relation> all = new TreeMap<>();
    addedBy.forEach(it -> all.put(it, Relation.INVITING));
    added.forEach(it -> all.put(it, relationOfAdded(it)));
    return all;
  }

  /** The same. The player is online for as long as his client watches this. */
  @Query
  @Presence(joined = "arrive", left = "depart")
  public SortedMap<String, Relation> attend(String player) {
    return all();
  }

  @Internal
  @Update
  public void arrive(UpdateContext context, String player) {
    if (!player.equals(context.key())) {
      throw new Rejected("a player attends only his own list");
    }
    setOnline(context, true);
    if (era < RestoreEra.of(context)) {
      era = RestoreEra.of(context);
      context.send(FriendListRef.self().askAll());
    }
  }

  /** A restore may have taken back this list or another, and no letter tells of that. */
  @Internal
  @Update
  public void askAll(UpdateContext context) {
    added.forEach(it -> context.send(FriendListRef.to(it).askedBy(context.key())));
  }

  /** The other has added this player. */
  @Internal
  @Update
  public void askedBy(UpdateContext context, String other) {
    heard(context, other, true, online.contains(other));
    tell(context, other);
  }

  @Internal
  @Update
  public void depart(UpdateContext context, String player) {
    setOnline(context, false);
  }

  /** All that another list has to say of this player. */
  @Internal
  @Update
  public void heard(UpdateContext context, String from, boolean hasAdded, boolean isPresent) {
    if (!hasAdded) {
      addedBy.remove(from);
    } else if (added.contains(from)) {
      if (addedBy.add(from)) {
        tell(context, from);
      }
    } else if (addedBy.stream().filter(it -> !added.contains(it)).count() < MOST_INVITATIONS) {
      addedBy.add(from);
    }
    if (isPresent && addedBy.contains(from)) {
      online.add(from);
    } else {
      online.remove(from);
    }
  }

  @Internal
  @Update
  public void removedBy(UpdateContext context, String other) {
    addedBy.remove(other);
    online.remove(other);
    if (added.remove(other)) {
      tell(context, other);
    }
  }

  private Relation relationOfAdded(String other) {
    if (!addedBy.contains(other)) {
      return Relation.INVITED;
    }
    return online.contains(other) ? Relation.ONLINE : Relation.OFFLINE;
  }

  private void setOnline(UpdateContext context, boolean now) {
    isOnline = now;
    added.stream().filter(addedBy::contains).forEach(it -> tell(context, it));
  }

  /** Only a friend learns whether the player is online. */
  private void tell(UpdateContext context, String other) {
    boolean hasAdded = added.contains(other);
    boolean shown = isOnline && hasAdded && addedBy.contains(other);
    context.send(FriendListRef.to(other).heard(context.key(), hasAdded, shown));
  }
}
