package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lists what an actor, record, class or enum once had and has given up on purpose: a field or
 * constant as {@code "gold"}, and an update as {@code "payRent()"}. Keep the list for good. It
 * stops the name from being used again, which would bring old values back to life.
 *
 * <p>A build that drops a field, a constant or a variant is refused while any actor still holds it,
 * unless it is {@link #discarded}. A field that is zero, false, null or empty holds nothing. An
 * actor that gets a value there as the build rolls out keeps it, and refuses calls. Calls cannot be
 * counted, so a parameter can lose a field only if that is discarded. A letter, reminder or
 * journaled update that names a dropped update is rejected.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.TYPE)
public @interface Dropped {
  /** Drops a whole type of actor, when it marks an empty class of that name. */
  String EVERYTHING = "*";

  /**
   * Lets a single-instance type become multi-instance, which forgets the outcomes of its earlier
   * calls. One that is retried across the change is applied again, so stop its callers first.
   */
  String OUTCOMES = "(outcomes)";

  String[] value() default {};

  /**
   * The fields that are dropped because a {@link MigratedFrom} method has ended. A cluster or a
   * backup that never ran that method refuses the build.
   */
  String[] migrated() default {};

  /**
   * The names that are dropped though actors still hold them. Such a field is carried along unread,
   * and an actor that holds such a constant or variant refuses calls.
   */
  String[] discarded() default {};
}
