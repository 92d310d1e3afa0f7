package dev.tern.cli;

import dev.tern.recovery.RecoveryFailed;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Tells whoever types the command of earlier releases what to do instead. */
@Command(name = "accept-loss", hidden = true, description = AcceptLossCommand.INSTEAD)
final class AcceptLossCommand implements Runnable {
  static final String INSTEAD =
      """
      There is no accept-loss any more. If the region has a standby, stop its nodes and run
      tern promote. Otherwise, to go on from the disks that are left:
        1. Stop every node of the region, and keep every disk.
        2. tern backup --stopped NODE.toml --to DISKS
           Give a --stopped for each node that has its disk.
        3. Found a new cluster on empty disks, as that command says.
        4. tern restore --config NEW.toml --heir REGION --from DISKS --without-backup REGION
      On one machine, tern up --dir NEW --regions 1 --restore DISKS does steps 3 and 4.
      If there is an earlier backup, or the cluster has other regions, first read
      "Most of a group's disks are lost" in docs/operating/runbooks.md.""";

  @Unmatched List<String> ignored = new ArrayList<>();

  @Override
  public void run() {
    throw new RecoveryFailed(INSTEAD);
  }
}
