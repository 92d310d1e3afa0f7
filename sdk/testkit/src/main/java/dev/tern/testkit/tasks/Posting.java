package dev.tern.testkit.tasks;

/**
 * One update that a task made.
 *
 * @param step names the place in the job that made it, whatever the timing
 * @param wallet the key of the actor that it went to
 * @param note depends on what the task had been told, or had drawn
 */
public record Posting(long job, String step, String wallet, String note) {}
