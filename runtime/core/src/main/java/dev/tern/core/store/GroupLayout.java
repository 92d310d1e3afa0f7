package dev.tern.core.store;

import dev.tern.core.Check;

/**
 * Where each shard belongs in a store that was founded with some groups, and has since doubled
 * them. Each doubling halves every run of shards, and gives the second halves to the new groups. So
 * a shard only ever moves to a group of a higher number.
 */
public record GroupLayout(int founded, int open) {
  /** No store grows beyond this. A group costs syncs however few shards it has. */
  public static final int MOST_GROUPS = 16;

  public GroupLayout {
    Check.that(
        open % founded == 0 && Integer.bitCount(open / founded) == 1,
        "a store's groups would not be a doubling of its first ones");
  }

  /** The first layout that has a group. */
  public static GroupLayout withGroup(int founded, int group) {
    return new GroupLayout(
        founded, founded * Math.max(1, 2 * Integer.highestOneBit(group / founded)));
  }

  /** The last layout that has no more than so many groups, or else the first. */
  public static GroupLayout within(int founded, int groups) {
    return new GroupLayout(
        founded,
        founded * Math.max(1, Integer.highestOneBit(Math.min(groups, MOST_GROUPS) / founded)));
  }

  public int groupOf(int shard) {
    int parts = open / founded;
    int part = Store.groupOf(shard, open) % parts;
    int turn = part == 0 ? 0 : Integer.reverse(part) >>> Integer.numberOfLeadingZeros(parts - 1);
    return turn * founded + Store.groupOf(shard, founded);
  }
}
