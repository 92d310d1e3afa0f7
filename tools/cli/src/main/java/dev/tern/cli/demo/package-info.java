/**
 * {@code tern demo}: a few minutes of Lanternfall on real nodes. Every answer and time shown was
 * observed.
 */
@NullMarked
package dev.tern.cli.demo;

import org.jspecify.annotations.NullMarked;
