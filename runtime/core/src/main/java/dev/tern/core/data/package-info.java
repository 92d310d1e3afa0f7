/**
 * How an operator reads stored states: one actor's, or all of a type. These reads travel as
 * linearizable queries. They run none of an actor's methods, and create no actor.
 */
@NullMarked
package dev.tern.core.data;

import org.jspecify.annotations.NullMarked;
