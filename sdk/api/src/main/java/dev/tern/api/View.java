package dev.tern.api;

/** Which state a query of a multi-instance actor reads. */
public enum View {
  /** The region's confirmed prefix plus its own tentative updates. */
  TENTATIVE,
  /** The region's confirmed prefix. */
  CONFIRMED,
  /** The sequencer's state: linearizable, at the price of a trip to its region. */
  LATEST
}
