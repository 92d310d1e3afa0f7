/**
 * Lanternfall, a small online game on Tern's public API alone.
 *
 * <p>What must never fork is single-instance: a {@link dev.tern.lanternfall.Player}'s gold, and a
 * {@link dev.tern.lanternfall.Match}'s scores. What people in every region touch at once is
 * multi-instance: a {@link dev.tern.lanternfall.Guild}, and a tournament's {@link
 * dev.tern.lanternfall.Lobby}.
 */
@NullMarked
package dev.tern.lanternfall;

import org.jspecify.annotations.NullMarked;
