/**
 * Keeps what a host has told its callers, and a late store has yet to take, in its own memory and
 * that of two other nodes: tentative updates, and confirmed states that it has shown. So they
 * outlive both the epoch and the host.
 *
 * <p>The updates that an epoch left are taken up only until a later one has written. One that goes
 * without some writes before it shows any view. Nothing that is confirmed rests on a neighbour: a
 * part that is missing is rejected as lost.
 */
@NullMarked
package dev.tern.core.mirror;

import org.jspecify.annotations.NullMarked;
