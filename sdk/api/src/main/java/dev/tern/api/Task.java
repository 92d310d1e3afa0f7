package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that awaits actors: {@code static CompletableFuture<R> m(TaskContext context,
 * ...)}. Being static, it holds no lock while it waits, and reaches even its own actor through a
 * reference, so call cycles cannot deadlock. Its calls are not atomic with one another.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface Task {}
