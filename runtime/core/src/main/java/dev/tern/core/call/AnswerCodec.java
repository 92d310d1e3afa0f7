package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The form of an answer on wire and disk. A tentative answer's receipt is not part of it. */
public final class AnswerCodec {
  public static final Answer OLD_POSTMARK =
      new Answer.InDoubt("this update of a task came so long ago that its key may be forgotten");

  public static final Answer NEVER_COLLECTED =
      new Answer.InDoubt("this update of a task had its outcome over a week ago");

  public static final Answer DAY_FORGOTTEN =
      new Answer.InDoubt(
          "this update is of a task that began over a week ago, and its outcome may be forgotten");

  /** What a caller says of an update when no host has told it more. */
  public static final Answer UNANSWERED =
      new Answer.InDoubt(
          "an attempt may have been applied; a retry with the same idempotency key tells");

  /** What a host says of an attempt that it could not answer by its deadline. */
  public static final String OUT_OF_TIME = "the store or the actor's region did not answer in time";

  private AnswerCodec() {}

  /** Whether an answer says that the outcome of a task's update may be gone for good. */
  public static boolean saysForgotten(@Nullable Answer answer) {
    return OLD_POSTMARK.equals(answer)
        || NEVER_COLLECTED.equals(answer)
        || DAY_FORGOTTEN.equals(answer);
  }

  /** Whether a call is in doubt only for want of an answer, and so may still be under way. */
  public static boolean timedOut(Answer answer) {
    return answer.equals(UNANSWERED)
        || (answer instanceof Answer.InDoubt it && it.reason().equals(OUT_OF_TIME));
  }

  /** As {@link #write}, with a rejection's basis, which only its caller needs and no disk holds. */
  public static void writeForCaller(Answer answer, Output out) {
    if (answer instanceof Answer.Rejected it && it.basis() instanceof Answer.Basis basis) {
      out.writeByte(6).writeString(it.reason()).writeVarLong(basis.version());
      out.writeBoolean(basis.tentative()).writeVarLong(basis.staleMs());
    } else {
      write(answer, out);
    }
  }

  public static void write(Answer answer, Output out) {
    switch (answer) {
      case Answer.Confirmed it -> {
        Map<Long, Long> shared = it.sharedVersions();
        out.writeByte(shared.isEmpty() ? 0 : 7).writeVarLong(it.version());
        writeResult(it.result(), out);
        out.writeVarLong(it.staleMs());
        if (!shared.isEmpty()) {
          writeVersions(shared, out);
        }
      }
      case Answer.Tentative it -> {
        out.writeByte(1).writeVarLong(it.version());
        writeResult(it.result(), out);
        out.writeBoolean(it.objection() != null);
        if (it.objection() != null) {
          out.writeString(it.objection());
        }
        out.writeVarLong(it.epoch()).writeVarLong(it.position()).writeVarLong(it.staleMs());
      }
      case Answer.Rejected it when !it.sharedVersions().isEmpty() ->
          writeVersions(
              it.sharedVersions(),
              out.writeByte(8).writeString(it.reason()).writeBoolean(it.lost()));
      case Answer.Rejected it -> out.writeByte(2).writeString(it.reason()).writeBoolean(it.lost());
      case Answer.Refused it ->
          out.writeByte(3).writeByte(it.cause().ordinal()).writeString(it.reason());
      case Answer.InDoubt it -> out.writeByte(4).writeString(it.reason());
      case Answer.Invalid it ->
          out.writeByte(5).writeByte(it.flaw().ordinal()).writeString(it.reason());
    }
  }

  /**
   * Whether an attempt was found invalid before it could meet the outcome of an earlier one: for
   * its token, or by a host whose build lacks the actor's type.
   */
  public static boolean turnedAway(Answer answer) {
    return answer instanceof Answer.Invalid it
        && (it.flaw() == Answer.Flaw.UNAUTHENTICATED
            || it.flaw() == Answer.Flaw.FORBIDDEN
            || it.flaw() == Answer.Flaw.NOT_FOUND);
  }

  /** The view that an answer shows, by a result or by a query's rejection. Null if none. */
  public static Answer.@Nullable Basis basisOf(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> new Answer.Basis(it.version(), false, it.staleMs());
      case Answer.Tentative it -> new Answer.Basis(it.version(), true, it.staleMs());
      case Answer.Rejected it -> it.basis();
      case Answer.Refused _, Answer.InDoubt _, Answer.Invalid _ -> null;
    };
  }

  public static Answer read(Input in) {
    return switch (in.readByte()) {
      case 0 -> new Answer.Confirmed(in.readVarLong(), readResult(in), in.readVarLong());
      case 1 ->
          new Answer.Tentative(
              in.readVarLong(),
              readResult(in),
              in.readBoolean() ? in.readString() : null,
              in.readVarLong(),
              in.readVarLong(),
              in.readVarLong(),
              null);
      case 2 -> new Answer.Rejected(in.readString(), in.readBoolean());
      case 3 -> new Answer.Refused(in.readEnum(Answer.Cause.values()), in.readString());
      case 4 -> new Answer.InDoubt(in.readString());
      case 5 -> new Answer.Invalid(in.readEnum(Answer.Flaw.values()), in.readString());
      case 6 ->
          new Answer.Rejected(
              in.readString(),
              false,
              new Answer.Basis(in.readVarLong(), in.readBoolean(), in.readVarLong()));
      case 7 ->
          new Answer.Confirmed(
              in.readVarLong(), readResult(in), in.readVarLong(), readVersions(in));
      case 8 -> new Answer.Rejected(in.readString(), in.readBoolean(), null, readVersions(in));
      default -> throw new Malformed("unknown kind of answer");
    };
  }

  /** About how much of an answer is its result or reason. */
  public static int payloadBytes(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> it.result() == null ? 0 : it.result().length;
      case Answer.Tentative it -> it.result() == null ? 0 : it.result().length;
      case Answer.Rejected it -> it.reason().length();
      case Answer.Refused _, Answer.InDoubt _, Answer.Invalid _ -> 0;
    };
  }

  /**
   * What the end of a task tells of the multi-instance actors that it updated, by their digests.
   */
  public static Map<Long, Long> sharedVersionsOf(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> it.sharedVersions();
      case Answer.Rejected it -> it.sharedVersions();
      default -> Map.of();
    };
  }

  public static void writeVersions(Map<Long, Long> versions, Output out) {
    out.writeVarLong(versions.size());
    versions.forEach((actor, version) -> out.writeLong(actor).writeVarLong(version));
  }

  public static Map<Long, Long> readVersions(Input in) {
    Map<Long, Long> versions = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      versions.put(in.readLong(), in.readVarLong());
    }
    return versions;
  }

  private static void writeResult(byte @Nullable [] result, Output out) {
    out.writeVarLong(result == null ? 0 : result.length + 1L);
    if (result != null) {
      out.writeRaw(result);
    }
  }

  private static byte @Nullable [] readResult(Input in) {
    int length = in.readVarInt();
    return length == 0 ? null : in.readRaw(length - 1);
  }
}
