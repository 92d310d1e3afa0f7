package dev.tern.core.state;

import java.util.List;

/**
 * What comes off the room of an update, according to what it sends.
 *
 * @param stalledBytes how much of the room is not for calls that write to a stalled receiver
 */
public record LetterBudgetCharges(FailedSends failed, StalledSends stalled, long stalledBytes) {
  static final LetterBudgetCharges NONE =
      new LetterBudgetCharges(FailedSends.NONE, new StalledSends(), 0);

  long bytesAgainstLetter(List<Effect> asked) {
    return failed.bytesAgainstLetter(asked);
  }

  long bytesAgainstCall(List<Effect> asked, String player) {
    return failed.bytesAgainstCall(asked, player)
        + (stalledBytes > 0 && stalled.namedIn(asked) ? stalledBytes : 0);
  }
}
