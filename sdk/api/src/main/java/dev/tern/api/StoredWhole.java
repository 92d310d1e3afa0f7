package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * On an actor, says that the plain fields of these classes hold all of their state.
 *
 * <p>Tern stores an object by its fields that are neither static nor transient. It refuses a class
 * that seems to keep state elsewhere, such as one from another jar that has a transient field. List
 * a class here only if you know that it recomputes whatever it does not store.
 */
@Documented
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.TYPE)
public @interface StoredWhole {
  /** The classes that declare the transient fields or the native methods. */
  Class<?>[] value();
}
