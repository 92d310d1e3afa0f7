/** Actors so plain that an outside tool can check Tern's promises from their answers alone. */
@NullMarked
package dev.tern.lanternfall.probe;

import org.jspecify.annotations.NullMarked;
