package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Keeps an update, a query or a task for the application's own letters, reminders, trades and
 * tasks. No client may call it, whatever its token and the rules say, and it is left out of the
 * OpenAPI and TypeScript descriptions.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface Internal {}
