package dev.tern.bench.score;

import java.util.List;

/**
 * Calls from one region over some seconds, too few of which did what a rule asked.
 *
 * @param held what counts those calls
 * @param met how many of them did
 */
public record MissedWindow(
    int rule,
    String what,
    int region,
    List<Integer> ops,
    List<Integer> seconds,
    TallyKind held,
    long met,
    long of) {}
