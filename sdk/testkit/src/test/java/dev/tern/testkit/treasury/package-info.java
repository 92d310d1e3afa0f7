/** An actor whose tasks move gold in the ways that a retry could get wrong. */
@NullMarked
package dev.tern.testkit.treasury;

import org.jspecify.annotations.NullMarked;
