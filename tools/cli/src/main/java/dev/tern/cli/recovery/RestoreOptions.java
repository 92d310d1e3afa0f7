package dev.tern.cli.recovery;

import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.Restore;
import dev.tern.recovery.RestoreAccount;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code tern restore} and {@code tern up --restore} both take. */
public final class RestoreOptions {
  @Option(
      names = "--newer",
      paramLabel = "BACKUP",
      description = "A backup that was taken after all those named before it. May be repeated.")
  List<Path> newer = new ArrayList<>();

  @Option(
      names = "--ignore-dates",
      description = "The backups are in order, though a wrong clock has dated them otherwise.")
  boolean ignoresDates;

  @Option(
      names = "--rehearsal",
      description =
          "The old cluster goes on. What the new one erases then counts for no other's restore.")
  boolean rehearsal;

  // Lets data of disk format 5 or older open; the gain has no figure. Off, since a type that has
  // changed unseen would change stored values. Give it when asked, if the source is the same. See
  // journal/first-build.md.
  @Option(
      names = "--types-unchanged",
      description = "The build is the source that last wrote these old disks or backups.")
  boolean typesUnchanged;

  @Mixin ErasuresOption erasures;

  // Lets a new cluster start with no list of erased actors; the gain has no figure. Off, since
  // those that were erased after the backup then come back. Give it only if the list is lost. See
  // journal/erasure.md.
  @Option(
      names = "--without-erasures",
      description = "Go on though the list of erased actors is lost. Erase them again afterwards.")
  boolean withoutErasures;

  @Option(
      names = "--without-standby",
      description =
          "Go on though the backups lack a lost region's standby, some of its groups, or its end, since those are destroyed or were never filled. Copies that are given are still used.")
  boolean withoutStandby;

  @Option(
      names = "--without-spare",
      description =
          "Go on though a lost region's spare may hold updates that 'tern lose' could not pass on to its standby.")
  boolean withoutSpare;

  @Option(
      names = "--without-missing-shards",
      description =
          "Go on though stopped disks lack some shards, or those that 'tern lose' was told of are gone. Those go back to an earlier backup, or start afresh.")
  boolean withoutMissingShards;

  public boolean typesUnchanged() {
    return typesUnchanged;
  }

  /** Checks every byte of these backups and the newer ones, before anything is changed. */
  public List<Restore.Source> verified(List<Path> first) {
    return Restore.inOrder(sources(first), sources(newer));
  }

  private static List<Restore.Source> sources(List<Path> backups) {
    return backups.stream().map(BackupFolder::new).map(Restore.Source::verified).toList();
  }

  Restore applyTo(Restore restore) {
    Restore spared = withoutSpare ? restore.without(RestoreAccount.Waiver.SPARE) : restore;
    Restore unread = withoutStandby ? spared.without(RestoreAccount.Waiver.STANDBY) : spared;
    Restore partial =
        withoutMissingShards ? unread.without(RestoreAccount.Waiver.MISSING_SHARDS) : unread;
    Restore typed = typesUnchanged ? partial.withTypesUnchanged() : partial;
    Restore ordered = ignoresDates ? typed.ignoringDates() : typed;
    return (rehearsal ? ordered.asRehearsal() : ordered)
        .heeding(erasures::listFor, !withoutErasures);
  }
}
