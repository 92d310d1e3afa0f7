package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import org.jspecify.annotations.Nullable;

/**
 * What a host declines or delays because runs like it have been stopped, and where it tells of
 * stops.
 */
public interface Bans {
  /** Whether any run may be declined. Test it before working out who a caller is. */
  boolean active();

  /**
   * Null if a new call may run. No ban names a group, unless leaks have ended nodes. But while
   * stops come in a row, their method's calls leave the loop to others after each.
   */
  @Nullable Answer objection(CallAttempt attempt);

  /**
   * Null if a new call may leave letters, reminders or timers. They would have to be run, so this
   * is where one whose letters keep being stopped is held back. A service's count as the actor's.
   */
  @Nullable Answer objectionToEffects(CallAttempt attempt);

  /**
   * Whether a stop is no verdict. A limit that was cut by others' stops convicts only a player or a
   * service that has been stopped before, or one rogue could have every slower call rejected.
   */
  boolean excuses(RunStopped stop, String caller);

  /**
   * Whether a letter, a reminder or a timer must wait. It was promised a turn, so a ban only makes
   * it leave the loop to others after each stop, unless its like has cost a node, or may be leaking
   * on all of them.
   */
  boolean delays(String caller, ActorId actor, int method);

  /** Whether a reminder or a timer must wait for the end of a ban. It holds up no other. */
  boolean holds(String caller, ActorId actor, int method);

  /** Whether a run of the method has cost a node, so that all accepted work of it must wait. */
  boolean condemns(ActorId actor, int method);

  /** The same, of any method of the actor. */
  boolean condemnsAnyOf(ActorId actor);

  /** Whom a letter, a reminder or a timer is held against. Its player may be empty. */
  String callerOf(String player, ActorId sender, ActorId receiver);

  /** Call it besides {@link #stopped}, if the run was that of a letter, a reminder or a timer. */
  void letterStopped(StoppedRun of);

  void stopped(CallAttempt attempt);

  /** Holds a run that was stopped against its caller. */
  void stopped(String caller, ActorId actor, int method);

  /** The same again, if it took too much memory, in case that is found to have stayed taken. */
  void filledHeap(String caller, ActorId actor, int method);

  /** Takes what another region's keeper has passed on. */
  void offencesAbroad(byte[] offences);
}
