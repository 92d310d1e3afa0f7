package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every region that has ever joined, in order of id. At most one is leaving at a time. With them
 * goes what all regions must know of the builds that have been deployed.
 */
public record Topology(
    long version, List<Region> regions, SchemaHistory schemas, Ancestry ancestry) {
  public static final Topology EMPTY = new Topology(0, List.of(), SchemaHistory.NONE);

  public static final int FIRST_REGION = 1;

  private static final int ERAS_A_LOSS = 1 << 10;

  /** Added to a stored standing that a standby follows. Disk format 5 had none. */
  private static final int HAS_STANDBY = 64;

  /** Added to a stored version if an ancestry follows. Disk format 7 had none. */
  private static final long HAS_ANCESTRY = 1L << 62;

  /** A region's standing. It only moves forward, but for the last. Ordinals are stored. */
  public enum Standing {
    ACTIVE,
    /** Sealing its shards and handing all they hold to its heir. */
    LEAVING,
    /** Emptied. Its heir now answers for its minted keys, receipts and unused claims. */
    LEFT,
    /** Declared gone for good. Nothing that it sends is heeded, and its actors are out of reach. */
    LOST,
    /** Lost, and being restored. No actor anywhere moves between regions meanwhile. */
    RECOVERING,
    /** Lost and restored. Its heir knows where each of its actors is, or else may create it. */
    RECOVERED,
    /** Comes before {@link #LOST}, and is like it, but it may still confirm, so is not restored. */
    FENCING;

    public boolean lost() {
      return compareTo(LOST) >= 0;
    }

    /** Whether the region takes no further part, so that another may join under its name. */
    public boolean gone() {
      return compareTo(LEFT) >= 0;
    }

    /** Whether its heir has all that it will ever get of it. */
    public boolean succeeded() {
      return this == LEFT || this == RECOVERED;
    }
  }

  /**
   * One incarnation of a region's name.
   *
   * @param id counts from 1 and is never used again, even by a region of the same name
   * @param heir 0 while active
   * @param seeds hosts to ask for the region's assignment
   * @param token drawn at random and saved in the region's own store before it asks to join, so
   *     that it can tell its own entry from that of another incarnation of its name
   * @param restore once it is lost, the latest attempt to restore it
   * @param standby where its logs are shipped, and where it runs
   * @param lastCopies once it is lost, what is left of it besides its standby
   */
  public record Region(
      int id,
      String name,
      Standing standing,
      int heir,
      List<Address> seeds,
      long token,
      RestoreAttempt restore,
      Standby standby,
      LastCopies lastCopies) {
    public Region(
        int id, String name, Standing standing, int heir, List<Address> seeds, long token) {
      this(
          id,
          name,
          standing,
          heir,
          seeds,
          token,
          RestoreAttempt.NONE,
          Standby.NEVER,
          LastCopies.NONE);
    }

    public Region(int id, String name, Standing standing, int heir, List<Address> seeds) {
      this(id, name, standing, heir, seeds, 0);
    }

    public Region with(Standing next, int nextHeir) {
      return new Region(id, name, next, nextHeir, seeds, token, restore, standby, lastCopies);
    }

    public Region with(Standby next) {
      return new Region(id, name, standing, heir, seeds, token, restore, next, lastCopies);
    }

    public Region with(LastCopies more) {
      return new Region(
          id, name, standing, heir, seeds, token, restore, standby, lastCopies.and(more));
    }

    /** This region in a new cluster, where it runs on the machines of another entry. */
    public Region takenOverBy(Region machines) {
      return new Region(
          id,
          name,
          standing,
          heir,
          machines.seeds,
          machines.token,
          restore,
          machines.standby,
          LastCopies.NONE);
    }

    public Region withSeeds(List<Address> next) {
      return new Region(id, name, standing, heir, next, token, restore, standby, lastCopies);
    }

    /** Whether it takes part, and on its own machines, so that it can keep another's store. */
    public boolean runsAtHome() {
      return !standing.gone() && !standby.retires(0);
    }

    /** Whether it may be chosen as another's standby or spare. */
    public boolean canHold() {
      return standing == Standing.ACTIVE && runsAtHome();
    }

    public Region restoredBy(RestoreAttempt attempt, int nextHeir) {
      return new Region(
          id, name, Standing.RECOVERING, nextHeir, seeds, token, attempt, standby, lastCopies);
    }

    /**
     * Whether this only holds the id of a region of the cluster that was restored into this one.
     */
    public boolean former() {
      return token == 0 && standing.lost();
    }
  }

  public Topology(long version, List<Region> regions, SchemaHistory schemas) {
    this(version, regions, schemas, Ancestry.NONE);
  }

  public @Nullable Region region(int id) {
    return id >= 1 && id <= regions.size() ? regions.get(id - 1) : null;
  }

  /** Whether an id, such as a minted key names, is beyond those of the regions that have joined. */
  public boolean lacks(int id) {
    return id > regions.size();
  }

  public boolean is(int id, Standing standing) {
    Region region = region(id);
    return region != null && region.standing() == standing;
  }

  /** The region that answers for {@code id}: itself until it has left, then its heir, and so on. */
  public int successor(int id) {
    Region region = region(id);
    return region != null && region.standing().succeeded() ? successor(region.heir()) : id;
  }

  /** The region that bore this one's name just before it, or 0 if none did. */
  public int previousIncarnation(int id) {
    for (int earlier = id - 1; earlier >= FIRST_REGION; earlier--) {
      if (sameName(earlier, id)) {
        return earlier;
      }
    }
    return 0;
  }

  /** Whether {@code earlier} bore a region's name at any time before it. */
  public boolean isEarlierIncarnation(int earlier, int id) {
    return earlier >= FIRST_REGION && earlier < id && sameName(earlier, id);
  }

  /** Whether an earlier bearer of a region's name was {@code issuer}, or one of its heirs. */
  public boolean passedThroughEarlierIncarnation(int issuer, int id) {
    return isEarlierIncarnation(issuer, id)
        || (region(issuer) instanceof Region it
            && it.standing().succeeded()
            && passedThroughEarlierIncarnation(it.heir(), id));
  }

  /** The last region to have joined under this one's name, which may be itself. */
  public int latestIncarnation(int id) {
    for (int later = regions.size(); later > id; later--) {
      if (sameName(later, id)) {
        return later;
      }
    }
    return id;
  }

  private boolean sameName(int one, int other) {
    return region(one) instanceof Region a
        && region(other) instanceof Region b
        && a.name().equals(b.name());
  }

  public boolean gone(int id) {
    return region(id) instanceof Region it && it.standing().gone();
  }

  /** The ids of the other regions that are not gone. */
  public int[] othersThan(int id) {
    return regions.stream().mapToInt(Region::id).filter(it -> it != id && !gone(it)).toArray();
  }

  /** The names of the regions that are not known to run only the last build. */
  public List<String> onOlderBuilds() {
    return regions.stream()
        .filter(it -> schemas.upgraded() && !gone(it.id) && !schemas.upToDate().contains(it.id))
        .map(Region::name)
        .toList();
  }

  /** The last build that was recorded outlasts a drop, so it must be the one that runs. */
  public String obstacleToDrop(Schema build) {
    if (!schemas.upgraded() || !schemas.losesFieldTo(build)) {
      return "";
    }
    List<String> behind = onOlderBuilds();
    return behind.isEmpty()
        ? ""
        : "This build drops a field, and serves once every host runs the last build that was recorded, which may have moved its value. That is not yet known of %s. Finish the rollout of that build first, on every node. If you have gone back from it, roll out a new one."
            .formatted(String.join(", ", behind));
  }

  public boolean lost(int id) {
    return region(id) instanceof Region it && it.standing().lost();
  }

  /** Whether the way from a region to its {@link #successor} touches one that was lost. */
  public boolean passesLoss(int id) {
    return region(id) instanceof Region it
        && (it.standing().lost() || (it.standing() == Standing.LEFT && passesLoss(it.heir())));
  }

  /** How many regions have been lost. */
  public int losses() {
    return (int) regions.stream().filter(it -> it.standing().lost()).count();
  }

  /** The last attempt at a restore that has begun, whether or not it has ended. */
  public RestoreAttempt latestRestore() {
    RestoreAttempt latest = RestoreAttempt.NONE;
    for (Region region : regions) {
      latest = region.restore().era() > latest.era() ? region.restore() : latest;
    }
    return latest;
  }

  /** The latest {@link Location#era} that any actor can be in. */
  public int era() {
    return latestRestore().era();
  }

  /**
   * The era for another attempt at a restore. A cluster that succeeds another counts all of that
   * one's regions as lost, and so begins above every era in its backups.
   */
  public int nextEra() {
    return Math.max(era() + 1, ERAS_A_LOSS * losses());
  }

  /** How many of the lost regions have been recovered. */
  public int recovered() {
    return (int) regions.stream().filter(it -> it.standing() == Standing.RECOVERED).count();
  }

  /** How often actors may have gone back in time, by a restore or a promotion. */
  public int rewinds() {
    return recovered() + promotions();
  }

  public boolean recovering() {
    return regions.stream().anyMatch(it -> it.standing() == Standing.RECOVERING);
  }

  /**
   * Whether the directory is new, and still lacks the names that a former cluster had given out.
   */
  public boolean awaitsDirectory() {
    return region(FIRST_REGION) instanceof Region it
        && it.former()
        && it.standing() != Standing.RECOVERED;
  }

  /** Whether no region has an id yet, so that those of a whole backup can be given theirs. */
  public boolean awaitsBackup() {
    return !regions.isEmpty() && founderToken() == 0 && awaitsDirectory();
  }

  /** Lies above every version that a promotion or a restore may have taken back. */
  public long floor() {
    return ancestry.floor();
  }

  /** The same version, in which the regions that were waiting have joined under new ids. */
  public Topology withWaitingJoined() {
    return new Topology(
        version,
        Stream.concat(regions.stream(), ancestry.waiting().stream()).toList(),
        schemas,
        ancestry.withWaiting(List.of()));
  }

  /** Whether a region of this name runs, and has no id until a restore gives it one. */
  public boolean isWaiting(String name) {
    return ancestry.waiting().stream().anyMatch(it -> it.name().equals(name));
  }

  /** Tells the clusters that go on from one founding from all others. */
  public long family() {
    return ancestry.family() != 0 ? ancestry.family() : founderToken();
  }

  /** Tells this cluster from any other, or is 0 if no region has joined it. */
  public long founderToken() {
    return regions.stream().mapToLong(Region::token).filter(it -> it != 0).findFirst().orElse(0);
  }

  /** The first topology of a cluster into which one that had so many regions will be restored. */
  public static Topology afterFormer(int regions) {
    return new Topology(
        1,
        IntStream.rangeClosed(FIRST_REGION, regions)
            .mapToObj(id -> new Region(id, "former-" + id, Standing.LOST, 0, List.of()))
            .toList(),
        SchemaHistory.NONE);
  }

  /** The next version, in which this entry is added, or replaces the one with its id. */
  public Topology with(Region region) {
    List<Region> next = new ArrayList<>(regions);
    if (region.id() == regions.size() + 1) {
      next.add(region);
    } else {
      next.set(region.id() - 1, region);
    }
    return new Topology(version + 1, List.copyOf(next), schemas, ancestry);
  }

  public Standby standby(int id) {
    return region(id) instanceof Region it ? it.standby() : Standby.NEVER;
  }

  /** The regions that take part, and have been promoted onto this one's machines. */
  public List<Region> guestsOf(int id) {
    return regions.stream()
        .filter(it -> !it.standing().gone() && it.standby().site() == id)
        .toList();
  }

  /** The region on whose machines this one runs: itself, unless it has been promoted. */
  public Region siteOf(Region region) {
    return region(region.standby().site()) instanceof Region holder ? holder : region;
  }

  /**
   * The regions that may be running on the machines of a name. A fence knows only the name, so it
   * stops them all.
   */
  public List<Region> runningOn(String machines) {
    return regions.stream()
        .filter(it -> !it.standing().gone() || it.standing() == Standing.FENCING)
        .filter(it -> siteOf(it).name().equals(machines))
        .toList();
  }

  /** How many promotions there have been, of any region. It never falls. */
  public int promotions() {
    return ancestry.promotions() + regions.stream().mapToInt(it -> it.standby().siteTerm()).sum();
  }

  /** Whether standbys have ever been turned on or off, by an operator or by default. */
  public boolean standbysChosen() {
    return regions.stream().anyMatch(it -> it.standby().term() > 0);
  }

  /** The next version, in which standbys are turned on or off; or this, if they have been. */
  public Topology withStandbys(boolean wanted) {
    List<Region> next = new ArrayList<>();
    for (Region region : regions) {
      Standby standby = region.standby();
      boolean asWanted = standby.term() > 0 && wanted == (standby.phase() != Standby.Phase.OFF);
      boolean stays = region.standing().gone() || asWanted;
      next.add(
          stays || standby.phase() == Standby.Phase.PROMOTING
              ? region
              : region.with(wanted ? standby.wanted() : standby.off()));
    }
    return next.equals(regions)
        ? this
        : new Topology(version + 1, List.copyOf(next), schemas, ancestry);
  }

  /** The next version, with this history. */
  public Topology withSchemas(SchemaHistory next) {
    return new Topology(version + 1, regions, next, ancestry);
  }

  /** The next version, with this ancestry. */
  public Topology with(Ancestry next) {
    return new Topology(version + 1, regions, schemas, next);
  }

  /**
   * Whether the directory may install this. One made before a loss may lack a later region. That of
   * a whole backup leaps to the versions that its shards know.
   */
  public boolean follows(Topology standing) {
    boolean leaps = standing.awaitsBackup() && standing.ancestry.backup() != 0;
    return (leaps ? version > standing.version : version == standing.version + 1)
        && keepsRegionsOf(standing);
  }

  public boolean keepsRegionsOf(Topology other) {
    return regions.size() >= other.regions.size();
  }

  public static Topology read(Input in) {
    long version = in.readVarLong();
    return new Topology(
        version & ~HAS_ANCESTRY,
        in.readList(Topology::readRegion),
        SchemaHistory.read(in),
        version < HAS_ANCESTRY ? Ancestry.NONE : Ancestry.read(in));
  }

  /** Of a written topology, only the regions. It reads no further. */
  public static Topology readRegions(Input in) {
    in.readVarLong();
    return new Topology(0, in.readList(Topology::readRegion), SchemaHistory.NONE);
  }

  static Region readRegion(Input in) {
    int id = in.readVarInt();
    String name = in.readString();
    int tag = in.readByte();
    int standing = tag & ~(HAS_STANDBY | LastCopies.BITS);
    if (standing < 0 || standing >= Standing.values().length) {
      throw new Malformed("unknown standing of a region");
    }
    return new Region(
        id,
        name,
        Standing.values()[standing],
        in.readVarInt(),
        in.readList(Address::read),
        in.readLong(),
        RestoreAttempt.read(in),
        (tag & HAS_STANDBY) == 0 ? Standby.NEVER : Standby.read(in),
        LastCopies.in(tag));
  }

  public void write(Output out) {
    boolean hasAncestry = !ancestry.equals(Ancestry.NONE);
    out.writeVarLong(version + (hasAncestry ? HAS_ANCESTRY : 0));
    schemas.write(out.writeList(regions, Topology::writeRegion));
    if (hasAncestry) {
      ancestry.write(out);
    }
  }

  static void writeRegion(Region region, Output out) {
    boolean hasStandby = !region.standby().equals(Standby.NEVER);
    out.writeVarLong(region.id()).writeString(region.name());
    out.writeByte(
        region.standing().ordinal() + (hasStandby ? HAS_STANDBY : 0) + region.lastCopies().bits());
    out.writeVarLong(region.heir())
        .writeList(region.seeds(), Address::write)
        .writeLong(region.token());
    region.restore().write(out);
    if (hasStandby) {
      region.standby().write(out);
    }
  }
}
