/**
 * What a host measures about itself, for operators. It uses no other part of the protocols, and
 * nothing that it holds decides anything. A call that is neither sampled nor traced pays one count
 * and two comparisons.
 */
@NullMarked
package dev.tern.core.sight;

import org.jspecify.annotations.NullMarked;
