/**
 * The open-loop generator. A lane owns one client and runs on that client's loop; it tells the
 * checker and the tally what it saw, and judges nothing itself.
 */
@NullMarked
package dev.tern.bench.load;

import org.jspecify.annotations.NullMarked;
