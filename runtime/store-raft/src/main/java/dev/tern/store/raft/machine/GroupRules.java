package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** The meaning of one kind of group. Bytes that break its format throw {@code Malformed}. */
public sealed interface GroupRules permits RegionRules, DirectoryRules {
  /** Whether a replica can answer a question. */
  enum Standing {
    ANSWERED,
    /** Not yet: it has not applied what the question must see. */
    BEHIND,
    /** Never again: the shard is in a later epoch. */
    SUPERSEDED,
    /** Never here: this replica has no view of the cut, though another may. */
    NO_VIEW
  }

  /**
   * Throws unless the entry can be applied. Once in the log, a bad entry would stop every replica.
   */
  void validate(Input entry);

  /** The entry that records a cold start. Only the group itself may propose it. */
  byte[] coldStart(long id);

  /** Applies a valid entry of a term, and returns what its proposer is told. */
  byte[] apply(long index, long term, Input entry, Tables tables, Tables.Writer writer)
      throws IOException;

  /**
   * Answers from memory, without blocking, a question that has waited for a read barrier in a term.
   */
  byte[] check(long term, Input question, Tables tables);

  /** Answers a question that any replica may take. It may read the disk. */
  Standing answer(Input question, Tables tables, Output answer) throws IOException;
}
