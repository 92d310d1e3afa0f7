package dev.tern.api;

/** The two kinds of actor. */
public enum Instances {
  /** One activation worldwide. Every call sees the latest confirmed state. */
  SINGLE,
  /** A copy in each region. Updates are tentative until one sequencer confirms them. */
  MULTI
}
