/**
 * Trades: updates of several single-instance actors that are applied all or not at all. It is a
 * two-phase commit with presumed abort. The first part's actor coordinates. Each other runs its
 * part, stores the outcome as a <i>hold</i>, and serves nobody until it hears the decision.
 *
 * <p>A hold is applied only if its coordinator has durably stored its very ticket, and dropped only
 * if that can never happen. No clock ends a hold. All that is durable lies in the actors' headers,
 * so it commits and moves with their states. The package reaches the rest of the runtime only
 * through {@code TradingActor}.
 */
@NullMarked
package dev.tern.core.trade;

import org.jspecify.annotations.NullMarked;
