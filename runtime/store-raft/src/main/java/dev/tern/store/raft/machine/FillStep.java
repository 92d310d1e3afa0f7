package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.ShardState;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's group logs while it is filled. Any leader of the region may take the next step,
 * and one that is out of turn changes nothing. Tags are on disk.
 */
public sealed interface FillStep {
  /** Only asks for the {@link FillState}. */
  record Look() implements FillStep {}

  /** Starts afresh, from shards that are in these states at a point of the log. */
  record Begin(long term, LogPoint at, List<ShardState> shards, List<ShardCustody> moved)
      implements FillStep {}

  /** More of the log, and then any page, which shows its rows as they were at the span's end. */
  record Advance(long term, LogSpan span, @Nullable FillPage page) implements FillStep {}

  /** The state of every shard, at one index of the log. */
  record Start(long index, List<ShardState> shards, List<ShardCustody> moved) {
    /** It may wait for the disk. */
    public static Start of(TableMachine machine) throws IOException {
      return machine.readBetweenEntries(
          tables ->
              new Start(
                  tables.appliedIndex(),
                  IntStream.rangeClosed(0, Store.SYSTEM_SHARD).mapToObj(tables::state).toList(),
                  ShardCustody.logged(tables)));
    }
  }

  static FillStep read(Input in) {
    int tag = in.readByte();
    return switch (tag) {
      case 0 -> new Look();
      // No shard had moved under disk format 7.
      case 1, 3 ->
          new Begin(
              in.readVarLong(),
              LogPoint.read(in),
              in.readList(ShardState::read),
              tag == 1 ? List.of() : in.readList(ShardCustody::read));
      case 2 ->
          new Advance(
              in.readVarLong(), LogSpan.read(in), in.readBoolean() ? FillPage.read(in) : null);
      default -> throw new Malformed("unknown step of a fill");
    };
  }

  default void write(Output out) {
    switch (this) {
      case Look _ -> out.writeByte(0);
      case Begin it ->
          it.at()
              .write(out.writeByte(3).writeVarLong(it.term()))
              .writeList(it.shards(), ShardState::write)
              .writeList(it.moved(), ShardCustody::write);
      case Advance it -> {
        it.span().write(out.writeByte(2).writeVarLong(it.term())).writeBoolean(it.page() != null);
        if (it.page() instanceof FillPage page) {
          page.write(out);
        }
      }
    }
  }
}
