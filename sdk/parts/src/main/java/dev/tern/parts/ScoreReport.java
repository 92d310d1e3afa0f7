package dev.tern.parts;

/**
 * What one of a board's actors tells the next. The receiver can see from it whether the two still
 * agree, which they may not after a restore.
 *
 * @param round of counting. Each begins with no scores.
 * @param checksum of all the scores that the sender has told in it, with these changes
 * @param isWhole false while some have yet to be told again
 */
public record ScoreReport(int round, ScoreChanges changes, long checksum, boolean isWhole) {}
