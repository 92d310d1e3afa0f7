package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a group logs of one attempt to move a shard. One that is out of turn changes nothing. */
public record MoveStep(int shard, long move, Action action) {
  /** Tags are on disk. */
  public sealed interface Action {}

  /** Changes nothing. */
  public record Look() implements Action {}

  /** The source begins an attempt. */
  public record Leave(int target) implements Action {}

  /** The target makes ready for its pages. */
  public record Expect(int source) implements Action {}

  /** The target takes its next page. */
  public record Copy(long page, List<Row> rows) implements Action {}

  /** The source stops serving. */
  public record Seal(long targetColdStart) implements Action {}

  /** The target starts to serve, if it has every page. This is the moment of the move. */
  public record Take(long pages, ShardState state, long coldStart) implements Action {}

  /** The target will never take the shard by this attempt, unless it has. */
  public record Refuse() implements Action {}

  /** The source serves again, since the target has refused. */
  public record Resume(long targetColdStart) implements Action {}

  /** The source lets go, since the target has taken the shard. */
  public record Release() implements Action {}

  /** Either deletes rows that are left over. */
  public record Discard(List<Row> rows, boolean last) implements Action {}

  /** Gives an erasure's mark a place in the log of a group that has no row of the shard. */
  public record Erased(long mark) implements Action {}

  /** A key with its value, or with none if it is deleted. */
  public record Row(byte[] key, byte @Nullable [] value) {
    private static Row read(Input in) {
      return new Row(in.readBytes(), in.readBoolean() ? in.readBytes() : null);
    }

    private void write(Output out) {
      out.writeBytes(key).writeBoolean(value != null);
      if (value != null) {
        out.writeBytes(value);
      }
    }
  }

  /** How the group stands after a step, and whether that was in turn. */
  public record Reply(boolean applied, ShardCustody custody, long coldStart, LogVector vector) {
    public static Reply read(Input in) {
      return new Reply(in.readBoolean(), ShardCustody.read(in), in.readLong(), LogVector.read(in));
    }
  }

  /** With its needs, no promotion keeps a step and loses one that led to it. */
  public byte[] entry(LogVector needs) {
    Output out = needs.write(new Output().writeByte(RegionRequests.Kind.MOVE.ordinal()));
    out.writeVarLong(shard).writeVarLong(move);
    return (switch (action) {
          case Look _ -> out.writeByte(0);
          case Leave it -> out.writeByte(1).writeVarLong(it.target());
          case Expect it -> out.writeByte(2).writeVarLong(it.source());
          case Copy it -> out.writeByte(3).writeVarLong(it.page()).writeList(it.rows(), Row::write);
          case Seal it -> out.writeByte(4).writeLong(it.targetColdStart());
          case Take it ->
              it.state().write(out.writeByte(5).writeVarLong(it.pages())).writeLong(it.coldStart());
          case Refuse _ -> out.writeByte(6);
          case Resume it -> out.writeByte(7).writeLong(it.targetColdStart());
          case Release _ -> out.writeByte(8);
          case Discard it ->
              out.writeByte(9).writeList(it.rows(), Row::write).writeBoolean(it.last());
          case Erased it -> out.writeByte(10).writeLong(it.mark());
        })
        .toBytes();
  }

  static MoveStep read(Input in) {
    int shard = in.readVarInt();
    if (shard >= Store.SYSTEM_SHARD) {
      throw new Malformed("shard " + shard + " cannot move");
    }
    return new MoveStep(
        shard,
        in.readVarLong(),
        switch (in.readByte()) {
          case 0 -> new Look();
          case 1 -> new Leave(in.readVarInt());
          case 2 -> new Expect(in.readVarInt());
          case 3 -> new Copy(in.readVarLong(), in.readList(Row::read));
          case 4 -> new Seal(in.readLong());
          case 5 -> new Take(in.readVarLong(), ShardState.read(in), in.readLong());
          case 6 -> new Refuse();
          case 7 -> new Resume(in.readLong());
          case 8 -> new Release();
          case 9 -> new Discard(in.readList(Row::read), in.readBoolean());
          case 10 -> new Erased(in.readLong());
          default -> throw new Malformed("unknown step of a move");
        });
  }
}
