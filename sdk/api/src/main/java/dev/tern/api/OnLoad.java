package dev.tern.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that fills an actor's {@code transient} fields each time that it is made from its
 * bytes. That can be before every call, and on any copy, so it must be quick and change nothing
 * else. Nothing runs when the object is dropped.
 */
@Documented
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface OnLoad {}
