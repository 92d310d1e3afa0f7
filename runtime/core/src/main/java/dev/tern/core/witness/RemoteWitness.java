package dev.tern.core.witness;

import dev.tern.core.link.CommitMark;

/** The same shard in another region, as one epoch of this region's shard knows it. */
final class RemoteWitness {
  final int region;

  /** The latest of its epochs that has been heard from, and its mark. */
  long epoch;

  CommitMark mark = CommitMark.NONE;

  /** The marks of this shard's that it holds, that it has saved, and that it was asked to save. */
  CommitMark holds = CommitMark.NONE;

  CommitMark saved = CommitMark.NONE;
  CommitMark askedToSave = CommitMark.NONE;

  /** Whether it has answered this epoch. */
  boolean answered;

  /** Whether it has answered this one, or an earlier one since the store's last cold start. */
  boolean checked;

  /** Whether it was trusted itself as it answered. */
  boolean trusted;

  /** Whether it has shown a new mark of its own since it was last sent a note. */
  boolean movedOn;

  long nextNoteMs = Long.MIN_VALUE;

  RemoteWitness(int region) {
    this.region = region;
  }
}
