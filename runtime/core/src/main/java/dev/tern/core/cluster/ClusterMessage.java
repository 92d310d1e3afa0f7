package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Protocol#CLUSTER} protocol. Any message may be lost, repeated or late. */
sealed interface ClusterMessage extends Message {
  /**
   * Of a message's flags: it has a {@code watchersWaitMs}, which in calm is 0 and takes no byte.
   */
  int HAS_WAIT = 128;

  private static int flagOfWait(int waitMs) {
    return waitMs == 0 ? 0 : HAS_WAIT;
  }

  private static int readWait(int flags, Input in) {
    return (flags & HAS_WAIT) == 0 ? 0 : in.readVarInt();
  }

  private static Output writeWait(int waitMs, Output out) {
    return waitMs == 0 ? out : out.writeVarLong(waitMs);
  }

  /**
   * From a host to its coordinator or deputy, which answers with a {@link Report}.
   *
   * @param sentMs the host's uptime
   * @param heardTag the {@link CoordinatorInfo#tagOf} of the coordinator that the host last heard
   * @param heardMs its {@link CoordinatorInfo#spokenAtMs}, or 0
   * @param formerLeasesMs how long leases may last that rest on its having heard another
   *     coordinator
   * @param watchersWaitMs see {@link WatcherDelays}
   * @param news a topology that the host heard of before the coordinator did
   * @param deaf whether the host has long heard from nobody
   * @param mayRelay whether this run of the host has known its region to have deputies
   * @param pressed see {@link PressureGauge}
   * @param strain about once a second
   * @param unadmitted whether its build is refused or has long waited to be recorded, or its store
   *     has gone back
   * @param loads about once a second, else empty
   * @param wanted other regions of which the host's own pings bring no word
   */
  record Heartbeat(
      Member from,
      long sentMs,
      int heardTag,
      long heardMs,
      int formerLeasesMs,
      int watchersWaitMs,
      ViewVersion known,
      ViewUpdate news,
      boolean draining,
      boolean unadmitted,
      boolean stalled,
      boolean deaf,
      boolean mayRelay,
      boolean pressed,
      Headroom headroom,
      @Nullable Strain strain,
      BuildAge build,
      List<Load> loads,
      List<ViewVersion> wanted,
      @Nullable ClockReading clock)
      implements ClusterMessage {
    private static final int DRAINING = 1;
    private static final int UNADMITTED = 2;
    private static final int STALLED = 4;
    private static final int DEAF = 8;
    private static final int PRESSED = 16;
    private static final int MAY_RELAY = 32;
    private static final int HAS_STRAIN = 64;

    /** One that is relayed tells no time, which would be stale. */
    static Heartbeat read(Input in, boolean relayed) {
      int flags = in.readByte();
      return new Heartbeat(
          Member.read(in),
          in.readVarLong(),
          in.readVarInt(),
          in.readVarLong(),
          in.readVarInt(),
          readWait(flags, in),
          ViewVersion.read(in),
          ViewUpdate.read(in),
          (flags & DRAINING) != 0,
          (flags & UNADMITTED) != 0,
          (flags & STALLED) != 0,
          (flags & DEAF) != 0,
          (flags & MAY_RELAY) != 0,
          (flags & PRESSED) != 0,
          in.readEnum(Headroom.ALL),
          (flags & HAS_STRAIN) == 0 ? null : new Strain(in.readVarInt(), in.readVarInt()),
          in.readEnum(BuildAge.ALL),
          in.readList(Load::read),
          in.readList(ViewVersion::read),
          relayed ? null : ClockReading.read(in));
    }

    @Override
    public void write(Output out) {
      writeFields(out.writeByte(0));
      ClockReading.write(clock, out);
    }

    private void writeFields(Output out) {
      out.writeByte(
          (draining ? DRAINING : 0)
              | (unadmitted ? UNADMITTED : 0)
              | (stalled ? STALLED : 0)
              | (deaf ? DEAF : 0)
              | (mayRelay ? MAY_RELAY : 0)
              | (strain == null ? 0 : HAS_STRAIN)
              | flagOfWait(watchersWaitMs)
              | (pressed ? PRESSED : 0));
      from.write(out);
      out.writeVarLong(sentMs)
          .writeVarLong(heardTag)
          .writeVarLong(heardMs)
          .writeVarLong(formerLeasesMs);
      known.write(writeWait(watchersWaitMs, out));
      news.write(out);
      out.writeByte(headroom.ordinal());
      if (strain != null) {
        out.writeVarLong(strain.busyPercent()).writeVarLong(strain.lagMicros());
      }
      out.writeByte(build.ordinal());
      out.writeList(loads, Load::write).writeList(wanted, ViewVersion::write);
    }
  }

  /**
   * From a {@link HeartbeatRelay} to its coordinator, which answers with a {@link Report}.
   *
   * @param broken wards whose connections have just broken
   */
  record Relay(
      Address from,
      long sentMs,
      ViewVersion known,
      List<Heartbeat> heartbeats,
      List<Address> broken)
      implements ClusterMessage {
    static Relay read(Input in) {
      return new Relay(
          Address.read(in),
          in.readVarLong(),
          ViewVersion.read(in),
          in.readList(Relay::readHeartbeat),
          in.readList(Address::read));
    }

    private static Heartbeat readHeartbeat(Input in) {
      Heartbeat heartbeat = Heartbeat.read(in, true);
      if (heartbeat.news().assignment() != null) {
        throw new Malformed("a heartbeat carries no assignment");
      }
      return heartbeat;
    }

    @Override
    public void write(Output out) {
      from.write(out.writeByte(5));
      known.write(out.writeVarLong(sentMs));
      out.writeList(heartbeats, Heartbeat::writeFields).writeList(broken, Address::write);
    }
  }

  /**
   * A coordinator's answer to a heartbeat: for {@link MembershipTimeouts#UNSURE_MS} no other host
   * will give a tentative answer for this one's shards.
   *
   * @param sentMs that of the heartbeat, so that no delay on the way can lengthen the lease
   * @param lessMs by how much it is shorter, because the coordinator's own is not fresh
   * @param forWards whether it answers a {@link Relay}, and is for each heartbeat in that
   */
  record Lease(long sentMs, int lessMs, boolean forWards) {
    static final Lease NONE = new Lease(0, 0, false);

    /** A deaf host is not kept on the roll, and one that knows more may have been replaced. */
    static boolean isEarnedBy(Heartbeat heartbeat, ClusterView granters) {
      return !heartbeat.deaf() && !granters.isBehind(heartbeat.known());
    }

    static Lease read(Input in) {
      long sentMs = in.readVarLong();
      int rest = in.readVarInt();
      return new Lease(sentMs, rest >> 1, (rest & 1) != 0);
    }

    void write(Output out) {
      out.writeVarLong(sentMs).writeVarLong(2L * lessMs + (forWards ? 1 : 0));
    }
  }

  /** How busy a host's loop has just been, and its {@linkplain SlowNodes lag}. */
  record Strain(int busyPercent, int lagMicros) {}

  /** One shard's recent work, and whether a leaving region has emptied it. */
  record Load(int shard, long workPerS, boolean emptied, String obstacle) {
    static Load read(Input in) {
      return new Load(readShard(in), in.readVarLong(), in.readBoolean(), in.readString());
    }

    void write(Output out) {
      out.writeVarLong(shard).writeVarLong(workPerS).writeBoolean(emptied).writeString(obstacle);
    }
  }

  /**
   * Asks any host for a {@link Report}.
   *
   * @param watcher unless 0, names an asker that also wants each change pushed for a while
   */
  record Ask(long watcher, ViewVersion known) implements ClusterMessage {
    @Override
    public void write(Output out) {
      known.write(out.writeByte(1).writeLong(watcher));
    }
  }

  /**
   * What a host knows. Sent unasked by a coordinator, it also summons the receiver's heartbeats.
   *
   * @param office the coordinator that the sender is or has just heard from
   * @param officeAgeMs how long ago the coordinator was heard
   * @param outOfTouchMs since the sender last had evidence of being with the bulk of its region
   * @param servedMs for how long the sender knows its region to have served without a break
   * @param watchersWaitMs see {@link WatcherDelays}
   * @param clearedInMs the sender's {@link LeaseBarrier#inMs}
   * @param abroad assignments of other regions that a heartbeat wanted
   */
  record Report(
      Address from,
      @Nullable CoordinatorInfo office,
      int officeAgeMs,
      int outOfTouchMs,
      int servedMs,
      int watchersWaitMs,
      long topologyVersion,
      long assignmentNumber,
      int clearedInMs,
      ViewUpdate news,
      List<Assignment> abroad,
      Lease lease,
      @Nullable ClockReading clock)
      implements ClusterMessage {
    private static final int MOST_REGIONS = 100;
    private static final int HAS_OFFICE = 1;

    static Report read(Input in) {
      Address from = Address.read(in);
      int flags = in.readByte();
      return new Report(
          from,
          (flags & HAS_OFFICE) == 0 ? null : CoordinatorInfo.read(in),
          in.readVarInt(),
          in.readVarInt(),
          in.readVarInt(),
          readWait(flags, in),
          in.readVarLong(),
          in.readVarLong(),
          in.readVarInt() + LeaseBarrier.NOT_YET,
          ViewUpdate.read(in),
          readAbroad(in),
          Lease.read(in),
          ClockReading.read(in));
    }

    /** Nine bytes can decode to two tables of all the shards, so the length alone is no bound. */
    private static List<Assignment> readAbroad(Input in) {
      int count = in.readCount();
      if (count > MOST_REGIONS) {
        throw new Malformed("a report names " + count + " regions; the limit is " + MOST_REGIONS);
      }
      return Stream.generate(() -> Assignment.read(in)).limit(count).toList();
    }

    @Override
    public void write(Output out) {
      from.write(out.writeByte(2));
      out.writeByte((office == null ? 0 : HAS_OFFICE) | flagOfWait(watchersWaitMs));
      if (office != null) {
        office.write(out);
      }
      out.writeVarLong(officeAgeMs).writeVarLong(outOfTouchMs).writeVarLong(servedMs);
      writeWait(watchersWaitMs, out).writeVarLong(topologyVersion).writeVarLong(assignmentNumber);
      news.write(out.writeVarLong((long) clearedInMs - LeaseBarrier.NOT_YET));
      lease.write(out.writeList(abroad, Assignment::write));
      ClockReading.write(clock, out);
    }
  }

  /** From the last owner of shards to the next: all that it accepted is committed, so fence now. */
  record Released(long assignment, List<Integer> shards) implements ClusterMessage {
    @Override
    public void write(Output out) {
      out.writeByte(3)
          .writeVarLong(assignment)
          .writeList(shards, (shard, to) -> to.writeVarLong(shard));
    }
  }

  /**
   * Between hosts of two regions that own the same shard numbers. Each ping is also the echo of the
   * last one received, which halves the traffic.
   *
   * @param known what the sender has of the receiver's region
   * @param echoedMs the {@code sentMs} of the last ping received
   * @param heldMs how long ago that was, or {@link #NO_ECHO}
   * @param newsHeldMs the sender's {@link ShardHost#newsHeldMs}
   * @param watchersWaitMs see {@link WatcherDelays}
   * @param hears the ids of the regions that answer the sender
   */
  record Ping(
      Address from,
      int region,
      Kind kind,
      ViewVersion known,
      ViewUpdate news,
      long sentMs,
      long echoedMs,
      int heldMs,
      int newsHeldMs,
      int watchersWaitMs,
      BitSet hears,
      @Nullable ClockReading clock)
      implements ClusterMessage {
    static final int NO_ECHO = Integer.MAX_VALUE;

    /** The time that it and the ping which it echoes were on their way. It needs an echo. */
    long roundTripMs(long nowMs) {
      return nowMs - echoedMs - heldMs;
    }

    /** Whether its echo shows that it was not held up, so that the time which it tells is good. */
    boolean timely(long nowMs) {
      long tookMs = roundTripMs(nowMs);
      return heldMs != NO_ECHO && Math.abs(tookMs) < RegionClock.LEAST_STEP_MS;
    }

    enum Kind {
      ROUTINE,
      /** The sender has not heard from the receiver lately, and wants an answer at once. */
      QUESTION,
      ANSWER
    }

    static Ping read(Input in) {
      Address from = Address.read(in);
      int region = in.readVarInt();
      int flags = in.readByte();
      int kind = flags & ~HAS_WAIT;
      if (kind >= Kind.values().length) {
        throw new Malformed("no kind of ping is numbered " + kind);
      }
      return new Ping(
          from,
          region,
          Kind.values()[kind],
          ViewVersion.read(in),
          ViewUpdate.read(in),
          in.readVarLong(),
          in.readVarLong(),
          in.readVarInt(),
          in.readVarInt(),
          readWait(flags, in),
          BitSet.valueOf(in.readBytes()),
          ClockReading.read(in));
    }

    @Override
    public void write(Output out) {
      from.write(out.writeByte(4));
      known.write(out.writeVarLong(region).writeByte(kind.ordinal() | flagOfWait(watchersWaitMs)));
      news.write(out);
      out.writeVarLong(sentMs).writeVarLong(echoedMs).writeVarLong(heldMs).writeVarLong(newsHeldMs);
      writeWait(watchersWaitMs, out).writeBytes(hears.toByteArray());
      ClockReading.write(clock, out);
    }
  }

  /**
   * Between the hosts of a region: what the sender's {@link RollbackState} knows. It is answered by
   * a host that knows more.
   *
   * @param assignment the number of the latest that the sender has
   * @param question of the sender's {@link RestartCheck}, which every host answers, or 0
   * @param answers the receiver's question, or 0
   * @param vouched see {@link HostVouching}
   * @param founded see {@link RollbackState#vouchedForFounding}
   * @param evidence that the store has gone back, if there is any
   */
  record Trust(
      Address from,
      long run,
      int region,
      long assignment,
      long question,
      long answers,
      BitSet vouched,
      boolean founded,
      RollbackEvidence evidence)
      implements ClusterMessage {
    static Trust read(Input in) {
      Trust trust =
          new Trust(
              Address.read(in),
              in.readLong(),
              in.readVarInt(),
              in.readVarLong(),
              in.readLong(),
              in.readLong(),
              BitSet.valueOf(in.readBytes()),
              in.readBoolean(),
              RollbackEvidence.read(in));
      if (trust.vouched.length() > Limits.SHARDS) {
        throw new Malformed("there is no shard " + (trust.vouched.length() - 1));
      }
      return trust;
    }

    @Override
    public void write(Output out) {
      from.write(out.writeByte(6));
      out.writeLong(run).writeVarLong(region).writeVarLong(assignment);
      out.writeLong(question).writeLong(answers);
      out.writeBytes(vouched.toByteArray()).writeBoolean(founded);
      evidence.write(out);
    }
  }

  /**
   * From a node that has no host, to the hosts of its region: see {@link RollbackState#ranApart}.
   */
  record WentBack(Address from, String evidence) implements ClusterMessage {
    @Override
    public void write(Output out) {
      from.write(out.writeByte(7));
      out.writeString(evidence);
    }
  }

  @Override
  default Protocol protocol() {
    return Protocol.CLUSTER;
  }

  static ClusterMessage read(Input in) {
    return switch (in.readByte()) {
      case 0 -> Heartbeat.read(in, false);
      case 1 -> new Ask(in.readLong(), ViewVersion.read(in));
      case 2 -> Report.read(in);
      case 3 -> new Released(in.readVarLong(), in.readList(ClusterMessage::readShard));
      case 4 -> Ping.read(in);
      case 5 -> Relay.read(in);
      case 6 -> Trust.read(in);
      case 7 -> new WentBack(Address.read(in), in.readString());
      default -> throw new Malformed("unknown kind of cluster message");
    };
  }

  private static int readShard(Input in) {
    int shard = in.readVarInt();
    if (shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return shard;
  }
}
