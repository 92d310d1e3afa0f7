/**
 * The bounds on what a host holds in memory. Whatever keeps bytes counts them in one of the {@code
 * HostBudgets}, and waits or refuses when that is exceeded.
 *
 * <p>{@code ByteBudget} checks that no more is given back than was taken.
 */
@NullMarked
package dev.tern.core.budget;

import org.jspecify.annotations.NullMarked;
