/**
 * Tasks that branch, mint keys, block and call other tasks, and the clients that retry them through
 * any region. Each task reports the postings that it made, so the audit can compare what a caller
 * was told with what all the task's runs together left in the actors.
 */
@NullMarked
package dev.tern.testkit.tasks;

import org.jspecify.annotations.NullMarked;
