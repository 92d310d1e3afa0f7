package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.LogLineage;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Mark;
import dev.tern.core.store.Store.Page;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.machine.RegionRequests.Kind;
import dev.tern.store.raft.machine.RegionRequests.Question;
import dev.tern.store.raft.machine.RegionRequests.Redirect;
import dev.tern.store.raft.table.ShardState;
import dev.tern.store.raft.table.Tables;
import dev.tern.store.raft.wire.GroupLedger;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Fenced shards: the {@link Store} port, as one of a region's groups carries it out.
 *
 * @param groups how many the region was founded with
 */
public record RegionRules(int group, int groups) implements GroupRules {
  private static final int MAX_KEY_BYTES = 64 << 10;

  /** Leaves room in a message for the entry that overfills the page. */
  private static final int MAX_PAGE_BYTES = Limits.MESSAGE_BYTES / 4;

  static final Kind[] KINDS = Kind.values();
  private static final Question[] QUESTIONS = Question.values();

  @Override
  public void validate(Input entry) {
    switch (entry.readEnum(KINDS)) {
      case COMMIT -> Commit.accept(entry, new Validation());
      case COMMIT_WITH_NEEDS -> {
        LogVector.read(entry);
        Commit.accept(entry, new Validation());
      }
      case MOVE -> {
        LogVector.read(entry);
        own(MoveStep.read(entry).shard());
      }
      case GROUPS -> GroupLedger.read(entry);
      case ADOPT -> {}
      case STANDBY, FILL -> throw new Malformed("only a guest store takes what is shipped");
      case FENCES -> validateFences(entry);
      case FENCES_ABOVE -> {
        entry.readVarLong();
        validateFences(entry);
      }
      case COLD_START, OLD_COLD_START ->
          throw new Malformed("only a group's leader records a cold start");
    }
  }

  private void validateFences(Input fences) {
    while (fences.remaining() > 0) {
      int head = fences.readVarInt();
      own(EpochToken.shardOf(head));
      EpochToken.read(head, fences);
      fences.readVarLong();
    }
  }

  /** Its last byte says that lineages keep more than the {@link LogLineage#shortId}. */
  @Override
  public byte[] coldStart(long id) {
    return new Output().writeByte(Kind.COLD_START.ordinal()).writeLong(id).writeByte(1).toBytes();
  }

  @Override
  public byte[] apply(long index, long term, Input entry, Tables tables, Tables.Writer writer)
      throws IOException {
    Kind kind = entry.readEnum(KINDS);
    return switch (kind) {
      case COMMIT, COMMIT_WITH_NEEDS, FENCES, FENCES_ABOVE, MOVE -> {
        if (kind == Kind.MOVE && StandbyRows.isMirror(tables)) {
          // A promotion has yet to reach this group, so it cannot say how it stands.
          yield new byte[0];
        }
        LogVector needs = StandbyEntries.needs(kind, entry);
        LogVector reached = VectorRow.advance(this, index, needs, tables, writer);
        yield reached.write(changeShards(kind, term, entry, tables, writer)).toBytes();
      }
      // A standby's epochs are its region's, and a cold start of its own must not end them.
      case COLD_START, OLD_COLD_START ->
          StandbyRows.isMirror(tables)
              ? new byte[0]
              : startCold(kind, index, entry, tables, writer);
      case STANDBY, FILL, ADOPT -> new StandbyRows(this, index, tables, writer).take(kind, entry);
      case GROUPS -> {
        LedgerRow.add(GroupLedger.read(entry), this, tables, writer);
        yield new byte[0];
      }
    };
  }

  private byte[] startCold(Kind kind, long index, Input entry, Tables tables, Tables.Writer writer)
      throws IOException {
    long id = entry.readLong();
    if (kind == Kind.COLD_START) {
      // Another replica may have applied one of disk format 8 under that release, and all must
      // agree.
      long kept = entry.remaining() > 0 ? id : LogLineage.shortId(id);
      VectorRow.write(VectorRow.read(this, tables).afterColdStart(index, kept), tables, writer);
    }
    return endEpochs(kind, id, tables, writer).toBytes();
  }

  /** All that an entry does in a standby too. It has been read as far as its needs. */
  Output changeShards(Kind kind, long term, Input entry, Tables tables, Tables.Writer writer)
      throws IOException {
    return switch (kind) {
      case COMMIT, COMMIT_WITH_NEEDS -> commit(entry, leastEpoch(term), tables, writer);
      case FENCES -> fence(entry, leastEpoch(term), tables, writer);
      case FENCES_ABOVE ->
          fence(entry, Math.max(leastEpoch(term), entry.readVarLong() + 1), tables, writer);
      case COLD_START, OLD_COLD_START -> endEpochs(kind, entry.readLong(), tables, writer);
      case MOVE ->
          new MoveRules(this, tables, writer).apply(MoveStep.read(entry), leastEpoch(term));
      case STANDBY, FILL, GROUPS, ADOPT ->
          throw new Malformed("a store's own entries are not shipped");
    };
  }

  /** Their hosts may know more than the store, so each must open its shards anew. */
  private Output endEpochs(Kind kind, long coldStart, Tables tables, Tables.Writer writer)
      throws IOException {
    // An older release may have applied its kind on another replica, and all must agree.
    UnaryOperator<ShardState> end =
        kind == Kind.COLD_START ? ShardState::endedButForLateBatches : ShardState::ended;
    for (int shard = 0; shard <= Store.SYSTEM_SHARD; shard++) {
      if (tables.state(shard).epoch() > 0) {
        writer.fence(shard, end.apply(tables.state(shard)));
      }
    }
    new MoveRules(this, tables, writer).startCold(end);
    ColdStartRow.write(coldStart, tables, writer);
    return new Output(0);
  }

  /** A loss that was accepted under an older release ended every epoch, and must when replayed. */
  private static long leastEpoch(long term) {
    return RejoinGuard.lossesBefore(term) * Store.EPOCHS_BETWEEN_LOSSES;
  }

  private Output commit(Input commit, long leastEpoch, Tables tables, Tables.Writer writer)
      throws IOException {
    Application application =
        new Application(leastEpoch, tables, writer, StagedValues.readFor(commit, tables));
    writer.prefetch(commit);
    Commit.accept(commit, application);
    return writeStale(application.stale, new Output(16).writeBoolean(application.tooEarly))
        .writeList(application.redirects, Redirect::write);
  }

  private Output fence(Input fences, long leastEpoch, Tables tables, Tables.Writer writer)
      throws IOException {
    long ofGroup = ColdStartRow.read(tables);
    Output epochs = new Output();
    while (fences.remaining() > 0) {
      int head = fences.readVarInt();
      int shard = EpochToken.shardOf(head);
      int token = EpochToken.read(head, fences);
      long asked = fences.readVarLong();
      long assignment = asked & ~RegionRequests.UNLESS_ENDED;
      ShardState state = tables.state(shard);
      long coldStart = ShardCustody.of(shard, this, tables).coldStartUnder(ofGroup);
      if (!serves(shard, state)) {
        epochs
            .writeVarLong(RegionRequests.REDIRECTED)
            .writeLong(whereIs(shard, state))
            .writeInt(EpochToken.NONE);
      } else if (assignment < state.assignment()) {
        epochs.writeVarLong(Store.DECLINED).writeLong(coldStart).writeInt(EpochToken.NONE);
      } else if (asked != assignment && state.takesLateBatches()) {
        epochs
            .writeVarLong(state.epoch() + RegionRequests.UNLESS_ENDED)
            .writeLong(state.sequence())
            .writeInt(state.token());
      } else {
        ShardState fenced = state.fenced(assignment, leastEpoch, token);
        writer.fence(shard, fenced);
        epochs.writeVarLong(fenced.epoch()).writeLong(coldStart).writeInt(token);
      }
    }
    return epochs;
  }

  @Override
  public byte[] check(long term, Input commit, Tables tables) {
    IntList stale = new IntArrayList();
    List<Redirect> redirects = new ArrayList<>(0);
    Commit.accept(
        commit,
        new Commit.Visitor() {
          @Override
          public boolean batch(int shard, long epoch, int token, long sequence) {
            ShardState state = tables.state(own(shard));
            if (!serves(shard, state)) {
              redirects.add(new Redirect(shard, whereIs(shard, state)));
            } else if (!current(epoch, token, leastEpoch(term), state)) {
              stale.add(shard);
            }
            return true;
          }

          @Override
          public void write(
              Operation operation,
              byte[] bytes,
              int keyAt,
              int keyLength,
              int valueAt,
              int length) {
            throw new Malformed("a check cannot write; commit it instead");
          }
        });
    return writeStale(stale, new Output(16)).writeList(redirects, Redirect::write).toBytes();
  }

  @Override
  public Standing answer(Input question, Tables tables, Output answer) throws IOException {
    Question kind = question.readEnum(QUESTIONS);
    int head = question.readVarInt();
    int token = EpochToken.read(head, question);
    Mark mark =
        new Mark(
            own(EpochToken.shardOf(head)), question.readVarLong(), token, question.readVarLong());
    Standing standing = standing(mark, tables);
    if (standing != Standing.ANSWERED) {
      return standing;
    }
    switch (kind) {
      case READ -> {
        byte[] value = tables.get(mark.shard(), question.readBytes());
        answer.writeBoolean(value != null);
        if (value != null) {
          answer.writeRaw(value);
        }
      }
      case SCAN -> {
        Page page = scan(mark.shard(), question, tables);
        answer.writeList(
            page.entries(), (entry, out) -> out.writeBytes(entry.key()).writeBytes(entry.value()));
        answer.writeBoolean(page.more());
      }
    }
    // A new owner may have fenced and written while this read.
    return standing(mark, tables);
  }

  private static Page scan(int shard, Input question, Tables tables) throws IOException {
    byte[] from = question.readBytes();
    byte[] to = question.readBytes();
    int maxBytes = Math.min(question.readVarInt(), MAX_PAGE_BYTES);
    return Arrays.compareUnsigned(from, to) < 0
        ? tables.scan(shard, from, to, maxBytes)
        : new Page(List.of(), false);
  }

  private Standing standing(Mark mark, Tables tables) {
    ShardState state = tables.state(mark.shard());
    if (!serves(mark.shard(), state)) {
      return whereIs(mark.shard(), state) < group ? Standing.BEHIND : Standing.SUPERSEDED;
    }
    if (state.epoch() > mark.epoch()
        || (state.epoch() == mark.epoch()
            && state.hasEnded()
            && state.sequence() > mark.sequence())) {
      return Standing.SUPERSEDED;
    }
    // Under another token, it may be this replica whose history the group has given up.
    boolean reached =
        state.isOwnedBy(mark.epoch(), mark.token()) && state.sequence() >= mark.sequence();
    return reached ? Standing.ANSWERED : Standing.BEHIND;
  }

  private static boolean current(long epoch, int token, long leastEpoch, ShardState state) {
    return state.isOwnedBy(epoch, token)
        && epoch >= leastEpoch
        && epoch != Store.DECLINED
        && !state.hasEnded();
  }

  private static Output writeStale(IntList shards, Output answer) {
    answer.writeVarLong(shards.size());
    shards.forEach((int shard) -> answer.writeVarLong(shard));
    return answer;
  }

  boolean serves(int shard, ShardState state) {
    return whereIs(shard, state) == group;
  }

  /** A shard that has never had an epoch here is where the region's founding put it. */
  private int whereIs(int shard, ShardState state) {
    if (state.epoch() == 0) {
      return Store.groupOf(shard, groups);
    }
    return state.isAway() ? state.otherGroup() : group;
  }

  /** Whether the shard belongs in this group at some stage of the store's growth. */
  public boolean mayHold(int shard) {
    return group < groups
        ? Store.groupOf(shard, groups) == group
        : GroupLayout.withGroup(groups, group).groupOf(shard) == group;
  }

  int own(int shard) {
    if (shard > Store.SYSTEM_SHARD || !mayHold(shard)) {
      throw new Malformed(
          "shard %d is not in group %d of %d; set the same number of groups on every node"
              .formatted(shard, group, groups));
    }
    return shard;
  }

  private final class Validation implements Commit.Visitor {
    private final BitSet shards = new BitSet(Store.SYSTEM_SHARD + 1);
    private boolean numbered;

    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      if (shards.get(own(shard))) {
        throw new Malformed("shard " + shard + " has two batches in one commit");
      }
      shards.set(shard);
      numbered = sequence > 0;
      return true;
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      if (!numbered) {
        throw new Malformed("a batch that writes needs a sequence of 1 or more");
      }
      if (keyLength > MAX_KEY_BYTES) {
        throw new Malformed("a key has " + keyLength + " bytes, and may have " + MAX_KEY_BYTES);
      }
    }
  }

  private final class Application implements Commit.Visitor {
    private final List<Redirect> redirects = new ArrayList<>(0);
    private final Tables tables;
    private final Tables.Writer writer;
    private final IntList stale = new IntArrayList();
    private final long leastEpoch;
    private final StagedValues staged;
    private boolean tooEarly;
    private int shard;

    Application(long leastEpoch, Tables tables, Tables.Writer writer, StagedValues staged) {
      this.staged = staged;
      this.leastEpoch = leastEpoch;
      this.tables = tables;
      this.writer = writer;
    }

    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      ShardState state = tables.state(shard);
      if (!serves(shard, state)) {
        redirects.add(new Redirect(shard, whereIs(shard, state)));
        return false;
      }
      boolean late =
          sequence > Store.ENDED && state.isOwnedBy(epoch, token) && state.takesLateBatches();
      if (!late && !current(epoch, token, leastEpoch, state)) {
        stale.add(shard);
        return false;
      }
      if (sequence != state.sequence() + 1) {
        tooEarly |= sequence > state.sequence();
        return false;
      }
      this.shard = shard;
      writer.batch(shard, state.advanced());
      return true;
    }

    @Override
    public void write(
        Operation operation, byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      if (operation == Operation.PUT_STAGED) {
        writer.write(Operation.PUT, bytes, keyAt, keyLength, valueAt, valueLength);
        staged.appendTo(writer, shard, bytes, keyAt, keyLength);
      } else {
        writer.write(operation, bytes, keyAt, keyLength, valueAt, valueLength);
      }
    }
  }
}
