/**
 * The simulator's face for those who write actors: start with {@link
 * dev.tern.testkit.junit.TernTest}. Everything runs on the test's own thread, in virtual time, and
 * the same way every time.
 */
@NullMarked
package dev.tern.testkit.junit;

import org.jspecify.annotations.NullMarked;
