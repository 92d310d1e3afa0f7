package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * The answer to a {@link LogRead}. A query's result is a list of these.
 *
 * @param rows each actor as it was at some time during the query
 * @param end how far the log was to be read
 * @param wantedBytes the room to ask with for the rest
 */
public record ChangedRows(
    int region,
    Lineage lineage,
    Finding finding,
    List<ActorRow> rows,
    long next,
    long end,
    int wantedBytes) {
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
    return new ChangedRows(region, lineage, finding, List.of(), next, next, 0);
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
                    in.readVarLong(),
                    in.readVarInt()));
  }

  public static byte[] toResult(List<ChangedRows> pages) {
    return new Output().writeList(pages, ChangedRows::write).toBytes();
  }

  ChangedRows with(List<ActorRow> others) {
    return new ChangedRows(region, lineage, finding, others, next, end, wantedBytes);
  }

  ChangedRows unanswered() {
    return none(region, lineage, Finding.UNANSWERED, 0);
  }

  long unsettled() {
    return rows.stream().filter(it -> it.presence() == ActorRow.Presence.UNSETTLED).count();
  }

  private void write(Output out) {
    lineage.write(out.writeVarLong(region)).writeByte(finding.ordinal());
    out.writeList(rows, ActorRow::write)
        .writeVarLong(next)
        .writeVarLong(end)
        .writeVarLong(wantedBytes);
  }
}
