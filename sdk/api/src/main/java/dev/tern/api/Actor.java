package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a class whose fields are the durable state of one actor for each key. For a class {@code
 * Player} the compiler writes {@code PlayerRef}, through which it is called, and {@code
 * PlayerType}, through which it is hosted. The simple name of the class names it on wire and disk,
 * unless it is {@link RenamedFrom} another.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.TYPE)
public @interface Actor {
  Instances value();
}
