package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says that the plain fields of a class hold all of its state. Put it on that class, or list the
 * class on the actor that uses it.
 *
 * <p>Tern stores an object by its fields that are neither static nor transient. It refuses a class
 * that may keep state elsewhere, such as one from another jar that has a transient field, or uses a
 * static table or reflection. Mark a class only if you know that it recomputes whatever it does not
 * store.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.TYPE)
public @interface StoredWhole {
  /** The classes that the compiler has named, or none for the class that is marked. */
  Class<?>[] value() default {};
}
