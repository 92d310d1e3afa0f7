package dev.tern.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Has this build host actors of a library, such as Tern's game parts. Put it on any one class. What
 * it names is an actor, or a class that itself bears this mark.
 */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.TYPE)
public @interface Hosts {
  Class<?>[] value();
}
