package dev.tern.store.raft.standby;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.CommittedLog;
import dev.tern.store.raft.machine.TableMachine;
import java.util.List;

/** A group that this node leads, for as long as one term and one opening of its replica last. */
public record LedGroup(int group, CommittedLog log, TableMachine machine, List<Address> members) {}
