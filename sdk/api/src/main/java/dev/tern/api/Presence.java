package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * On a query, has the actor told when somebody begins to watch it with new arguments, such as a
 * player's name, and when nobody does any more. It is told by two updates that take the query's
 * parameters. For the same arguments they come strictly by turns, through any failover or move.
 */
@Documented
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.METHOD)
public @interface Presence {
  /** The name of the first update. If it is rejected, the watch ends with that. */
  String joined();

  /**
   * The name of the second. It comes 7 to 12 s after the last such watch has ended or been cut off.
   */
  String left();
}
