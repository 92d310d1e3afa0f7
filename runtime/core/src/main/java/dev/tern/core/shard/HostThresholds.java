package dev.tern.core.shard;

/**
 * The sizes at which a host splits its work or moves it to another thread. No answer may depend on
 * them. A real host has the {@link #DEFAULTS}; the simulator also draws tiny ones, so that its
 * small actors take the paths that only large and busy ones take in production.
 *
 * @param commitBytes a commit this large is sealed even if the pipeline is full
 * @param verdictPageBytes a sequencer stores verdicts in pages of about this size
 * @param pushBytes verdicts beyond this go ahead of their push, in messages of about this size
 * @param offloadedUpdates a sequencer with so many waiting orders them beside the loop. Fewer take
 *     less time than handing them over and back.
 * @param stagedPieceBytes a multi-instance state of more than twice this is written ahead of its
 *     save, in pieces of this size
 */
public record HostThresholds(
    int commitBytes,
    int verdictPageBytes,
    int pushBytes,
    int offloadedUpdates,
    int stagedPieceBytes) {
  public static final HostThresholds DEFAULTS =
      new HostThresholds(4 << 20, 32 << 10, 60 << 10, 512, 128 << 10);

  /**
   * So many of a home region's updates are decided in one commit. More would hold that commit up.
   */
  public int updatesAtOnce() {
    return offloadedUpdates / 16;
  }

  /** A sequencer holds so many chosen keys for its copies. One that lacks more asks for them. */
  public int keysAtOnce() {
    return Math.min(offloadedUpdates, DEFAULTS.offloadedUpdates) * 128;
  }

  /** It looks for them among its stored verdicts in pages of this size. */
  public int keyScanBytes() {
    return verdictPageBytes * 32;
  }

  /**
   * A copy stores its tentative view once for about so much of its journal. It is tiny when the
   * staged pieces are.
   */
  public long storedViewBytes() {
    return stagedPieceBytes < DEFAULTS.stagedPieceBytes ? stagedPieceBytes : commitBytes;
  }

  /**
   * Beyond this, the batches of further shards go in another commit. Each then stays fit for one
   * message, and is mostly too small to be given whole regions of the heap.
   */
  public int flightBytes() {
    return commitBytes / 4;
  }

  /** A copy whose header has more accounts than this, or more marks, moves them to pages. */
  public int recordsInHeader() {
    return offloadedUpdates / 2;
  }

  /**
   * A busy region whose updates are ordered so long after they were made stores its own results.
   * That takes a round trip, which prompter ones cannot spare. With smaller pages it always does.
   */
  public long resultsAheadAfterMs() {
    return verdictPageBytes < DEFAULTS.verdictPageBytes ? Long.MIN_VALUE : 2000;
  }

  /** A link takes about so much from each actor in turn, and cuts much larger messages to it. */
  public int linkPieceBytes() {
    return Math.max(pushBytes, 128);
  }

  public HostThresholds withOffloadedUpdates(int updates) {
    return new HostThresholds(commitBytes, verdictPageBytes, pushBytes, updates, stagedPieceBytes);
  }
}
