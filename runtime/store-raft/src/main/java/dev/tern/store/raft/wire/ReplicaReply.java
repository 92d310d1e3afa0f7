package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.nio.charset.StandardCharsets;

/** How a replica answered one request. The body is the answer, or else the reason in words. */
public record ReplicaReply(long id, Verdict verdict, byte[] body) {
  /** Ordinals are on the wire. */
  public enum Verdict {
    DONE,
    /** This node is not, or is no longer, one to ask. A proposal may still take effect. */
    ELSEWHERE,
    /** This replica is behind or busy. */
    LATER,
    /** The request is wrong or outdated, and no replica would take it. */
    NEVER,
    /** This replica has no view of the cut, though another may. */
    NO_VIEW
  }

  private static final Verdict[] VERDICTS = Verdict.values();

  public static ReplicaReply refusal(long id, Verdict verdict, String reason) {
    return new ReplicaReply(id, verdict, reason.getBytes(StandardCharsets.UTF_8));
  }

  public String reason() {
    return new String(body, StandardCharsets.UTF_8);
  }

  public static ReplicaReply read(Input in) {
    return new ReplicaReply(in.readVarLong(), in.readEnum(VERDICTS), in.readBytes());
  }

  public void write(Output out) {
    out.writeVarLong(id).writeByte(verdict.ordinal()).writeBytes(body);
  }
}
