package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.link.CommitMark;
import dev.tern.core.store.StoppedStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the stopped disks that a backup was read from did not have, and whose they were.
 *
 * @param missing the shards that no group on them held
 * @param cutShort those that had gone further than they showed
 * @param committed see {@link StoppedStore#committed}
 * @param standby null if they were the region's own
 */
public record DiskContents(
    List<Integer> missing,
    List<Integer> cutShort,
    List<StoppedStore.Committed> committed,
    StoppedStore.@Nullable StandbyCopy standby) {
  public static DiskContents of(StoppedStore store) {
    return new DiskContents(
        shardsThatAre(StoppedStore.Holding.MISSING, store),
        shardsThatAre(StoppedStore.Holding.CUT_SHORT, store),
        store.committed(),
        store.standby());
  }

  private static List<Integer> shardsThatAre(StoppedStore.Holding holding, StoppedStore store) {
    return IntStream.range(0, Limits.SHARDS)
        .filter(it -> store.holding(it) == holding)
        .boxed()
        .toList();
  }

  /**
   * Up to format 7 a manifest did not say. A shard for which it has no row may have been missing.
   */
  static DiskContents inferredFrom(BackupFolder folder, BackupManifest manifest) {
    int region = manifest.regions().getFirst();
    Standby saved = manifest.topology().standby(region);
    return new DiskContents(
        IntStream.range(0, Limits.SHARDS)
            .filter(it -> !folder.hasRows(manifest, it))
            .boxed()
            .toList(),
        List.of(),
        List.of(),
        manifest.unshipped().contains(region)
            ? null
            : new StoppedStore.StandbyCopy(
                saved.regionSince(), saved.term(), List.of(), List.of()));
  }

  /** The shards that are missing or cut short. */
  public Set<Integer> gaps() {
    Set<Integer> gaps = new TreeSet<>(missing);
    gaps.addAll(cutShort);
    return gaps;
  }

  static DiskContents read(Input in) {
    return new DiskContents(
        in.readList(Input::readVarInt),
        in.readList(Input::readVarInt),
        in.readList(it -> CommitMark.read(it).committedIn(it.readInt())),
        in.readBoolean()
            ? new StoppedStore.StandbyCopy(
                in.readVarLong(),
                in.readVarLong(),
                in.readList(Input::readVarInt),
                in.readList(Input::readVarInt))
            : null);
  }

  void write(Output out) {
    out.writeList(missing, (shard, to) -> to.writeVarLong(shard));
    out.writeList(cutShort, (shard, to) -> to.writeVarLong(shard));
    out.writeList(
        committed,
        (it, to) -> {
          CommitMark.of(it).write(to);
          to.writeInt(it.group());
        });
    out.writeBoolean(standby != null);
    if (standby != null) {
      out.writeVarLong(standby.since()).writeVarLong(standby.term());
      out.writeList(standby.sealed(), (shard, to) -> to.writeVarLong(shard));
      out.writeList(standby.complete(), (shard, to) -> to.writeVarLong(shard));
    }
  }
}
