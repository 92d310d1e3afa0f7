/**
 * The random seeds that need more than the test kit may depend on: those that run the replicated
 * store, and those that run backups and restores. One seed always gives one run.
 */
@NullMarked
package dev.tern.simulator;

import org.jspecify.annotations.NullMarked;
