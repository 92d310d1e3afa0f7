package dev.tern.core.call;

import dev.tern.api.Identity;
import dev.tern.core.CallId;

/** The names under which runs are held against whoever asked for them. Operators read them. */
public final class CallerNames {
  /** In a ban, every caller. In an offence, that of a run which cost its node. */
  public static final String ANYONE = "anyone";

  /** The same, for a run that may yet end and cost nothing. */
  public static final String ANYONE_FOR_NOW = "anyone, for now";

  /** A call that came with no token. */
  public static final String UNNAMED = "unnamed callers";

  /** An actor's own reminders and timers, and its letters to itself. */
  public static final String SCHEDULE = "the schedule";

  private static final String PLAYERS = "any player";
  private static final String LETTERS = "any letter";
  private static final String PLAYER = "player ";
  private static final String CLIENT = "client ";
  private static final String ACTOR = "actor ";

  private static final String LETTERS_OF = "the letters of ";
  private static final String SENDING_BY = "new letters of ";
  private static final String BACKLOG_OF = "the backlog of ";
  private static final String SERVICE = "service ";

  private CallerNames() {}

  /** In a ban, a caller whose letters were stopped, and who may cause no more. */
  public static String sendingBy(String caller) {
    return SENDING_BY + caller;
  }

  /** In a ban, a caller whose letters were stopped for memory, and whose others must wait. */
  public static String backlogOf(String caller) {
    return BACKLOG_OF + caller;
  }

  public static boolean isAnyone(String caller) {
    return caller.equals(ANYONE) || caller.equals(ANYONE_FOR_NOW);
  }

  /** Whether it names one caller for his stopped letters. Such bans never widen. */
  public static boolean isSending(String caller) {
    return caller.startsWith(SENDING_BY) || caller.startsWith(BACKLOG_OF);
  }

  /** Whether it stands for all players, or for all sending actors. */
  public static boolean isGroup(String caller) {
    return caller.equals(PLAYERS) || caller.equals(LETTERS);
  }

  public static boolean isLetters(String caller) {
    return caller.startsWith(LETTERS_OF);
  }

  public static boolean isService(String caller) {
    return caller.startsWith(SERVICE);
  }

  /** Whether it is one player, one client or one sending actor, and speaks for nobody else. */
  public static boolean isOne(String caller) {
    return isSending(caller) || !groupOf(caller).equals(caller);
  }

  /** In a ban, a caller whose leak has ended a node, with all that he has caused. */
  public static String lettersOf(String caller) {
    return LETTERS_OF + caller;
  }

  /** Empty if the identity has no subject. */
  public static String of(Identity identity) {
    return identity.subject().isEmpty()
        ? ""
        : (Role.SERVICE.isHeldBy(identity) ? SERVICE : PLAYER) + identity.subject();
  }

  /** All who watch one question share its runs, so a ban takes in only those who ask the same. */
  public static String ofWatch(byte[] arguments) {
    return "watch " + Long.toHexString(CallId.digestOf(arguments).client());
  }

  public static String ofClient(long client) {
    return CLIENT + Long.toHexString(client);
  }

  public static boolean isPlayer(String caller) {
    return caller.startsWith(PLAYER);
  }

  public static String ofActor(String type, String key) {
    return ACTOR + type + "/" + key;
  }

  /** Whom a ban names when many like this caller offend. One that speaks for many is its own. */
  public static String groupOf(String caller) {
    if (caller.startsWith(LETTERS_OF)) {
      return lettersOf(groupOf(caller.substring(LETTERS_OF.length())));
    }
    if (caller.startsWith(PLAYER) || caller.startsWith(CLIENT)) {
      return PLAYERS;
    }
    return caller.startsWith(ACTOR) ? LETTERS : caller;
  }
}
