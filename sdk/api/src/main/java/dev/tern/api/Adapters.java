package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** On an actor, lists the adapters for the classes in its state, arguments and results. */
@Documented
@Retention(RetentionPolicy.SOURCE)
@Target(ElementType.TYPE)
public @interface Adapters {
  /** Each implements {@link Adapter}, and has a constructor without parameters. */
  Class<?>[] value();
}
