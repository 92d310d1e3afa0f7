package dev.tern.cli.demo;

import java.io.PrintWriter;
import picocli.CommandLine.Help.Ansi;

/** Prints the story: a line for each thing that a player did, with what they saw and how soon. */
final class Narrator {
  /** What a player's screen would show. */
  enum Mark {
    CONFIRMED("confirmed", "green"),
    TENTATIVE("tentative", "yellow"),
    REJECTED("rejected", "red"),
    REFUSED("refused", "red"),
    IN_DOUBT("in doubt", "red");

    private final String word;
    private final String colour;

    Mark(String word, String colour) {
      this.word = word;
      this.colour = colour;
    }
  }

  private final PrintWriter out;
  private final Ansi ansi;
  private int chapters;
  private boolean silenced;

  Narrator(PrintWriter out, Ansi ansi) {
    this.out = out;
    this.ansi = ansi;
  }

  void chapter(String title) {
    print("\n" + ansi.string("@|bold " + ++chapters + ". " + title + "|@"));
  }

  /** Commentary, set apart from what comes before it. */
  void aside(String text) {
    print("\n" + text.indent(3).stripTrailing());
  }

  void line(String text) {
    print("   " + text);
  }

  void saw(Gamer who, String action, Mark mark, long ms, String outcome) {
    String word = ansi.string("@|%s %-9s|@".formatted(mark.colour, mark.word));
    line(
        "%-9s  %-30s %s %5d ms  %s"
            .formatted(who.region(), who.name() + " " + action, word, ms, outcome)
            .stripTrailing());
  }

  /** Nothing is printed after this. */
  synchronized void lastWords(String text) {
    print("\n" + text);
    silenced = true;
  }

  private synchronized void print(String text) {
    if (!silenced) {
      out.println(text);
      out.flush();
    }
  }
}
