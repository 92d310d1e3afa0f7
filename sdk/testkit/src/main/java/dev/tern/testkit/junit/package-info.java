/**
 * The simulator's face for those who write actors: start with {@link
 * dev.tern.testkit.junit.TernTest}. One thing runs at a time, in virtual time, and the same way
 * every time.
 */
@NullMarked
package dev.tern.testkit.junit;

import org.jspecify.annotations.NullMarked;
