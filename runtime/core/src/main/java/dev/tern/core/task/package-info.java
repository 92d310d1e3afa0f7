/**
 * Runs the methods that await other actors, and sees each that has begun to its end. It writes only
 * a task's log and its mark, in the shard of the task's actor, and reaches actors as any caller
 * does.
 *
 * <p>No update leaves until the log durably holds the answers that led to it, so all the runs of a
 * task are one run.
 */
@NullMarked
package dev.tern.core.task;

import org.jspecify.annotations.NullMarked;
