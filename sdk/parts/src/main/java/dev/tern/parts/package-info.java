/**
 * Ready parts of a game's back end, written on the public API alone. A build hosts those that it
 * names in {@link dev.tern.api.Hosts}. Their actors' fields and keys are stored data, so they
 * change only as any deployed actor may.
 */
@NullMarked
package dev.tern.parts;

import org.jspecify.annotations.NullMarked;
