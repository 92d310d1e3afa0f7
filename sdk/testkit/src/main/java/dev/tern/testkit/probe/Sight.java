package dev.tern.testkit.probe;

import java.util.List;

/**
 * A probe's state as an answer shows it.
 *
 * @param log the tags of the updates applied, in order
 * @param digest covers the rest of the state: its padding, and the times and draws its updates saw
 */
public record Sight(List<Long> log, long digest) {}
