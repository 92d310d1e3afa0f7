package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * The answer to a {@link LogRead}. A query's result is a list of these.
 *
 * @param rows each actor as it was at some time during the query
 * @param wantedBytes 0 if the log has been read to its end, or else the room to ask with next
 */
public record ChangedRows(
    int region, Lineage lineage, Finding finding, List<ActorRow> rows, long next, int wantedBytes) {
  /** Ordinals are on the wire. */
  public enum Finding {
    READ,
    /** The log does not reach back to the position. It has all from {@code next} on. */
    GAP,
    UNANSWERED,
    /** The region has no actors any more. Each has an entry where it arrived. */
    EMPTIED;

    private static final Finding[] ALL = values();
  }

  public static ChangedRows none(int region, Lineage lineage, Finding finding, long next) {
    return new ChangedRows(region, lineage, finding, List.of(), next, 0);
  }

  public static List<ChangedRows> listIn(byte[] result) {
    return new Input(result)
        .readList(
            in ->
                new ChangedRows(
                    in.readVarInt(),
                    Lineage.read(in),
                    in.readEnum(Finding.ALL),
                    in.readList(ActorRow::read),
                    in.readVarLong(),
                    in.readVarInt()));
  }

  public static byte[] toResult(List<ChangedRows> pages) {
    return new Output().writeList(pages, ChangedRows::write).toBytes();
  }

  ChangedRows with(List<ActorRow> others) {
    return new ChangedRows(region, lineage, finding, others, next, wantedBytes);
  }

  private void write(Output out) {
    lineage.write(out.writeVarLong(region)).writeByte(finding.ordinal());
    out.writeList(rows, ActorRow::write).writeVarLong(next).writeVarLong(wantedBytes);
  }
}
