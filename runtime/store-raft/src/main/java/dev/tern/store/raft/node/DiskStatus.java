package dev.tern.store.raft.node;

import java.util.List;

/**
 * How a store node's disk is doing.
 *
 * @param failing whether the node should be given no replica, and in time relieved of those it has
 * @param problems in words, one for each thing that is wrong
 * @param kept the folders of data that may be a last copy, and that only an operator deletes
 */
public record DiskStatus(boolean failing, List<String> problems, List<String> kept) {
  public static final DiskStatus WELL = new DiskStatus(false, List.of(), List.of());
}
