package dev.tern.bench.actors;

/**
 * The state of a workload's actor, of either kind: a version, a hash chain, 64 slots and a body.
 */
public final class BenchState {
  /** The round of a write that is no claim. */
  public static final int NO_CLAIM = -1;

  private long version;
  private long chain;

  /** Empty, which stands for all zeros, until the first claim. */
  private int[] slots = {};

  private byte[] body = {};

  /** Kept in step with the body, so that an audit finds damage that the chain cannot show. */
  private long bodySum;

  /**
   * Applies an update, or a claim of the round.
   *
   * @param bodyBytes the size of body to make, if this is the first write
   */
  Stamp write(long id, int round, int bodyBytes, byte[] payload, int replyBytes, int cpuUs) {
    work(cpuUs);
    if (version == 0) {
      body = Noise.fresh(id, bodyBytes);
      bodySum = sum(0, body.length);
    }
    version++;
    chain = Chain.after(chain, id);
    if (round == NO_CLAIM) {
      overwrite(id, payload);
    }
    return new Stamp(
        version,
        chain,
        round != NO_CLAIM && claim(Chain.slot(id), round),
        Noise.slice(id, replyBytes));
  }

  /** The reply is the start of the body, and noise if it is to be longer than that. */
  Stamp read(int replyBytes, int cpuUs) {
    work(cpuUs);
    return new Stamp(version, chain, false, reply(replyBytes));
  }

  /** An update that returns the whole body. */
  Stamp logIn(long id, byte[] payload) {
    write(id, NO_CLAIM, 0, payload, 0, 0);
    return read(body.length, 0);
  }

  Stamp audit() {
    return new Stamp(version, chain, bodySum == sum(0, body.length), new byte[0]);
  }

  private byte[] reply(int length) {
    byte[] reply = length > body.length ? Noise.slice(chain, length) : new byte[length];
    System.arraycopy(body, 0, reply, 0, Math.min(length, body.length));
    return reply;
  }

  private void overwrite(long id, byte[] payload) {
    int length = Math.min(payload.length, body.length);
    int start = Math.floorMod(Chain.term(id) >> 8, body.length - length + 1);
    long change = 0;
    for (int i = 0; i < length; i++) {
      change += (payload[i] - body[start + i]) * (start + i + 1L);
    }
    bodySum += change;
    System.arraycopy(payload, 0, body, start, length);
  }

  private boolean claim(int slot, int round) {
    if (slots.length == 0) {
      slots = new int[Chain.SLOTS];
    }
    boolean wins = round > slots[slot];
    slots[slot] = Math.max(slots[slot], round);
    return wins;
  }

  private long sum(int from, int to) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += body[i] * (i + 1L);
    }
    return sum;
  }

  /** The clock decides only how long this takes, so the update stays deterministic. */
  private static void work(int cpuUs) {
    if (cpuUs > 0) {
      long end = System.nanoTime() + cpuUs * 1000L;
      while (System.nanoTime() - end < 0) {
        Thread.onSpinWait();
      }
    }
  }
}
