package dev.tern.local;

/** How the user starts the command line, for the hints that it prints. */
public final class TernCommand {
  /** A release's launcher says what it was called by. */
  public static final String NAME = System.getProperty("tern.command", "./tern");

  private TernCommand() {}
}
