/**
 * What the owners of one shard in different regions say to each other. Every message may be lost,
 * repeated or late: each states a fact that stays true, and its sender repeats it until it is
 * answered. Those that can be large take turns on a {@link dev.tern.core.link.HostLink}.
 *
 * <p>That is a rule for whoever adds a message, and no line could check it. The simulator loses,
 * repeats and delays every kind.
 */
@NullMarked
package dev.tern.core.link;

import org.jspecify.annotations.NullMarked;
