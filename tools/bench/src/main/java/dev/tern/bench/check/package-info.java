/**
 * The safety rules, 1 to 5. The checker sees only versions, hash chains and ids, in any order, and
 * shares no code with the runtime. What it cannot decide it counts, and never passes in silence.
 */
@NullMarked
package dev.tern.bench.check;

import org.jspecify.annotations.NullMarked;
