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
  /** As {@link #subject}, lets a player give any arguments that the interceptors allow. */
  String UNCHECKED = "*";

  /**
   * The parameter in which a player must give his token's subject, such as {@code "name"}, or a
   * field of one, such as {@code "guest.id"}. By default it is the parameter {@code player}, or
   * else the first; and if that has fields, one of those by the same rule.
   */
  String subject() default "";

  /** The name of the first update. If it is rejected, the watch ends with that. */
  String joined();

  /**
   * The name of the second. It comes 7 to 12 s after the last such watch has ended or been cut off.
   */
  String left();
}
