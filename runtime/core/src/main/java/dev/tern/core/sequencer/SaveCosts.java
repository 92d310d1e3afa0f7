package dev.tern.core.sequencer;

import dev.tern.core.state.StoredState;
import org.jspecify.annotations.Nullable;

/** Keeps a hot actor's saves cheap: how long to pause after one, and whether to seek a delta. */
final class SaveCosts {
  /** Every region stores each saved state, so a save is followed by a pause that fits its size. */
  private static final int SAVED_BYTES_A_MS = 4 << 10;

  /** A copy shows heavy pushes only a few times a second, so more of them would be sent in vain. */
  private static final int HEAVY_SAVED_BYTES_A_MS = 1 << 10;

  /** However little has changed, a save encodes the whole state, and every copy decodes it. */
  private static final int ENCODED_BYTES_A_MS = 8 << 10;

  /** No shorter than a copy's, which would otherwise keep each push waiting, and skip some. */
  private static final int LONGEST_PAUSE_MS = 350;

  /** After a search for a delta has failed, so many saves of many updates skip it. */
  private static final int SAVES_WITHOUT_SEARCH = 15;

  private static final int COSTLY_SEARCH_BYTES = 64 << 10;

  private int searchesToSkip;

  static int pauseMs(int writtenBytes, int stateBytes, boolean heavyPush) {
    int encodedBytes = writtenBytes == 0 ? 0 : stateBytes;
    int savedBytesAMs = heavyPush ? HEAVY_SAVED_BYTES_A_MS : SAVED_BYTES_A_MS;
    int pauseMs = Math.max(writtenBytes / savedBytesAMs, encodedBytes / ENCODED_BYTES_A_MS);
    return Math.min(pauseMs, LONGEST_PAUSE_MS);
  }

  /**
   * A search that fails takes milliseconds a megabyte, and under the same load would fail again.
   * That does not hold if the state has grown by much, as each does at first: the same growth is a
   * smaller share of the next one.
   */
  byte @Nullable [] change(byte[] saved, byte[] state, long updateBytes) {
    if (searchesToSkip > 0 && updateBytes >= COSTLY_SEARCH_BYTES) {
      searchesToSkip--;
      return null;
    }
    byte[] change = StoredState.change(saved, state);
    boolean grewByMuch = state.length - saved.length > state.length / 4;
    searchesToSkip = change == null && !grewByMuch ? SAVES_WITHOUT_SEARCH : 0;
    return change;
  }
}
