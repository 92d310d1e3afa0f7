/**
 * The actors that the simulator calls. They use the public API alone, and every answer shows all
 * the updates that its state contains.
 */
@NullMarked
package dev.tern.testkit.probe;

import org.jspecify.annotations.NullMarked;
