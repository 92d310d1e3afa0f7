package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.RegionRequests.Kind;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The entries that a guest store logs, and the form in which they carry those of its region. */
public final class StandbyEntries {

  private StandbyEntries() {}

  /** Answered with a {@link dev.tern.core.standby.StandbyReply}. */
  public static void write(StandbyRequest request, Output entry) {
    request.write(entry.writeByte(Kind.STANDBY.ordinal()));
  }

  /** Answered with a {@link FillState}. */
  public static void write(FillStep step, Output entry) {
    step.write(entry.writeByte(Kind.FILL.ordinal()));
  }

  /** An entry of a region's log, or null if it changes no shard. */
  public static @Nullable ShippedEntry shipped(long index, long term, Input entry) {
    // A standby has no part in a cut.
    CutEntries.skip(entry);
    int length = entry.remaining();
    if (length == 0) {
      return null;
    }
    int start = entry.position();
    Kind kind = entry.readEnum(RegionRules.KINDS);
    if (kind == Kind.STANDBY || kind == Kind.FILL || kind == Kind.GROUPS || kind == Kind.ADOPT) {
      return null;
    }
    Output bytes =
        new Output(Long.BYTES + length).writeLong(term).writeRaw(entry.array(), start, length);
    return new ShippedEntry(index, needs(kind, entry), bytes.array());
  }

  /** Whether an entry is a {@link StandbyRequest}, and no step of a fill. */
  public static boolean isRequest(byte[] entry) {
    return entry.length > 0 && entry[0] == Kind.STANDBY.ordinal();
  }

  /** Whether a valid entry is one that a guest refuses while a disk is short of room. */
  public static boolean canWaitForRoom(Input entry) {
    return entry.readEnum(RegionRules.KINDS) == Kind.FILL
        || StandbyRequest.readWithoutEntries(entry).canWaitForRoom();
  }

  /** Throws {@link Malformed} unless a guest store's group can apply the entry. */
  public static void validate(Input entry, RegionRules rules) {
    switch (entry.readEnum(RegionRules.KINDS)) {
      case STANDBY -> validate(StandbyRequest.read(entry), rules);
      case FILL -> validate(FillStep.read(entry), rules);
      default -> throw new Malformed("a guest store takes only what is shipped");
    }
  }

  private static void validate(StandbyRequest request, RegionRules rules) {
    switch (request) {
      case StandbyRequest.Ship it -> validate(it.span(), rules);
      case StandbyRequest.Piece it -> validate(it.span(), rules);
      case StandbyRequest.Keep it -> validate(it.span(), rules);
      case StandbyRequest.AddTail it -> validate(it.span(), rules);
      case StandbyRequest.AddLeftover it -> validate(it.span(), rules);
      default -> {}
    }
  }

  private static void validate(FillStep step, RegionRules rules) {
    if (step instanceof FillStep.Begin it && it.shards().size() != Store.SYSTEM_SHARD + 1) {
      throw new Malformed("a fill begins with the state of every shard");
    }
    if (step instanceof FillStep.Advance it) {
      validate(it.span(), rules);
      if (it.page() instanceof FillPage page) {
        page.rows().forEach(row -> rules.own(row.shard()));
      }
    }
  }

  private static void validate(LogSpan span, RegionRules rules) {
    for (ShippedEntry shipped : span.entries()) {
      Input entry = new Input(shipped.bytes());
      entry.readLong();
      if (!isColdStart(shipped)) {
        rules.validate(entry);
      }
    }
  }

  /** See {@link dev.tern.core.standby.ShippedLog#commitAt}. */
  public static int commitAt(ShippedEntry shipped) {
    Input entry = new Input(shipped.bytes());
    entry.skip(Long.BYTES);
    Kind kind = entry.readEnum(RegionRules.KINDS);
    var _ = needs(kind, entry);
    boolean isCommit = kind == Kind.COMMIT || kind == Kind.COMMIT_WITH_NEEDS;
    return isCommit ? entry.position() : shipped.bytes().length;
  }

  public static boolean isColdStart(ShippedEntry shipped) {
    byte[] bytes = shipped.bytes();
    return bytes.length >= 1 + 2 * Long.BYTES && Kind.isColdStart(bytes[Long.BYTES]);
  }

  static void apply(RegionRules rules, ShippedEntry shipped, Tables tables, Tables.Writer writer)
      throws IOException {
    Input entry = new Input(shipped.bytes());
    long term = entry.readLong();
    Kind kind = entry.readEnum(RegionRules.KINDS);
    var _ = needs(kind, entry);
    rules.changeShards(kind, term, entry, tables, writer);
    writer.endBatch();
  }

  /** Reads what follows an entry's kind, if it bears needs. */
  static LogVector needs(Kind kind, Input entry) {
    return kind == Kind.COMMIT_WITH_NEEDS || kind == Kind.MOVE
        ? LogVector.read(entry)
        : LogVector.NONE;
  }

  /** False for a spare's group, and for one that is half filled, whose rows may never have been. */
  public static boolean holdsWholeShards(TableMachine machine) throws IOException {
    StandbyHeader.Role role = machine.read(StandbyRows::roleOf);
    return role != StandbyHeader.Role.EMPTY && role != StandbyHeader.Role.SPARE;
  }

  /** Whether the group of a guest store has taken over. */
  public static boolean isPromoted(TableMachine machine) throws IOException {
    return machine.read(StandbyRows::roleOf) == StandbyHeader.Role.PROMOTED;
  }

  /**
   * Has a copy of a stopped standby's group apply all that it holds, whatever that needs of other
   * groups. Each of those entries was committed, and a restore goes actor by actor.
   *
   * @return how it then stands
   */
  public static StandbyHeader applyAllHeld(TableMachine machine) throws IOException {
    StandbyRequest all = new StandbyRequest.TakeOver(LogVector.startOf(Long.MAX_VALUE));
    StandbyHeader header = applyTo(machine, new StandbyRequest.Seal());
    while (header.role() == StandbyHeader.Role.STANDBY) {
      header = applyTo(machine, all);
    }
    return header;
  }

  private static StandbyHeader applyTo(TableMachine machine, StandbyRequest request)
      throws IOException {
    Output entry = new Output();
    write(request, entry);
    byte[] reply = machine.apply(machine.appliedIndex() + 1, 0, new Input(entry.toBytes()));
    return StandbyReply.read(new Input(reply)).header();
  }

  /** Whether the group takes nothing more from its region. */
  public static boolean isSealed(TableMachine machine) throws IOException {
    return machine.read(StandbyRows::isSealed);
  }

  public static boolean isStandby(TableMachine machine) throws IOException {
    return machine.read(StandbyRows::roleOf) == StandbyHeader.Role.STANDBY;
  }
}
