package dev.tern.core.data;

/** Why a change feed begins a new round, in which it gives every actor again. */
public enum FeedRestart {
  /** A restore or a promotion may have taken actors back to earlier versions, or to none. */
  WENT_BACK,
  /** Some changes since the cursor are no longer listed. */
  FELL_BEHIND,
  /** A new region has not listed its first changes. */
  REGION_JOINED
}
