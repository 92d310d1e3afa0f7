/**
 * The service rules, 6 to 10: which rule a call falls under, the counts of how calls went, and the
 * verdicts. Counts from any number of generators add up.
 */
@NullMarked
package dev.tern.bench.score;

import org.jspecify.annotations.NullMarked;
