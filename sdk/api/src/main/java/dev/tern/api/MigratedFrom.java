package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a static method that computes a new field from old ones, as a value that was stored without
 * it loads. The method has the new field's name and type, and takes the old fields, which the class
 * or record no longer declares. It may run many times, and must always give the same result.
 *
 * {@snippet :
 * private String tier = "bronze-1";
 *
 * @MigratedFrom("level")
 * static String tier(int level) { return "bronze-" + level; }
 * }
 *
 * <p>Once {@code tern migrate} leaves none, replace the method by {@link Dropped}.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface MigratedFrom {
  /** The stored names of the old fields, one for each parameter. */
  String[] value();
}
