package dev.tern.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an {@link java.util.Optional} parameter that an update or a task has gained since it was
 * first deployed. It is empty in the calls of older clients, and in letters that were waiting. Such
 * parameters come last, and keep the mark for good.
 */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.PARAMETER)
public @interface Added {}
