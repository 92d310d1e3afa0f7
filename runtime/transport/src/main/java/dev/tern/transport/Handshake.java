package dev.tern.transport;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Formats;
import dev.tern.core.port.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The first words on a connection: a {@link Hello} from the side that dialled, and a {@link Reply}.
 * Their envelope, {@code "TERN" length:16 body}, and a refusal's form are the same in every
 * version, so that versions which cannot talk can at least say so.
 */
final class Handshake {

  private static final int MAGIC = 0x5445524E;
  private static final int ENVELOPE_BYTES = 6;
  private static final int LONGEST_BODY_BYTES = 8192;

  /**
   * Says whom the dialler expects to reach.
   *
   * @param region the dialler's own
   * @param node whether the dialler claims to be a node; under TLS its certificate must agree
   * @param token a client's, or empty
   * @param clusterId a node's {@link NodeIds#cluster}, or 0
   * @param storeId a node's {@link NodeIds#store}, or 0
   * @param wanted the region that the dialler expects, or empty. Several may share a port.
   * @param onward whom the dialler really wants, if it asks this node to relay
   */
  record Hello(
      String cluster,
      String region,
      int endpoint,
      boolean node,
      String token,
      long clusterId,
      long storeId,
      String wanted,
      @Nullable Address onward) {
    /** As a relay passes it on. */
    Hello forTarget() {
      return new Hello(cluster, region, endpoint, node, token, clusterId, storeId, wanted, null);
    }

    ByteBuf encode() {
      Output body =
          new Output().writeVarLong(Formats.WIRE.newest()).writeVarLong(Formats.WIRE.oldest());
      body.writeString(cluster).writeString(region).writeVarLong(endpoint);
      body.writeBoolean(node).writeString(token);
      body.writeLong(clusterId).writeLong(storeId).writeString(wanted);
      if (onward != null) {
        onward.write(body);
      }
      return wrap(body);
    }

    @Override
    public String toString() {
      return "a hello from " + cluster + "/" + region;
    }

    static Hello read(Input in) {
      int newest = in.readVarInt();
      Formats.Span spoken = new Formats.Span(in.readVarInt(), newest);
      if (!spoken.overlaps(Formats.WIRE)) {
        throw new Malformed(
            "the caller speaks wire version %s and this node %s; upgrade the older one, a release at a time"
                .formatted(spoken, Formats.WIRE));
      }
      return new Hello(
          in.readString(),
          in.readString(),
          in.readVarInt(),
          in.readBoolean(),
          in.readString(),
          in.readLong(),
          in.readLong(),
          in.remaining() == 0 ? "" : in.readString(),
          in.remaining() == 0 ? null : Address.read(in));
    }
  }

  /** How a hello was taken. Ordinals are on the wire. */
  enum Verdict {
    WELCOME,
    /** The endpoint is not there, which is usual while a node starts or stops. */
    ABSENT,
    /** A mistake that an operator must mend. */
    REFUSED,
    /** A relay could not get through, which says nothing of the node that is wanted. */
    NO_ROUTE
  }

  /**
   * @param text in a welcome to a node, the region of the node that gives it; otherwise the reason
   * @param subject in a welcome to a client, whom its token stands for here; otherwise empty
   */
  record Reply(Verdict verdict, String text, String subject) {
    Reply(Verdict verdict, String text) {
      this(verdict, text, "");
    }

    ByteBuf encode() {
      Output body = new Output().writeByte(verdict.ordinal()).writeString(text);
      return wrap(subject.isEmpty() ? body : body.writeString(subject));
    }

    static Reply read(Input in) {
      return new Reply(
          in.readEnum(Verdict.values()),
          in.readString(),
          in.remaining() == 0 ? "" : in.readString());
    }
  }

  private Handshake() {}

  private static ByteBuf wrap(Output body) {
    return Unpooled.buffer().writeInt(MAGIC).writeShort(body.size()).writeBytes(body.toBytes());
  }

  /** Takes one body off the stream, or returns null if more bytes are needed. */
  static @Nullable Input unwrap(ByteBuf stream) {
    if (stream.readableBytes() < ENVELOPE_BYTES) {
      return null;
    }
    if (stream.getInt(stream.readerIndex()) != MAGIC) {
      throw new Malformed("the other side does not speak Tern's wire protocol; check the port");
    }
    int length = stream.getUnsignedShort(stream.readerIndex() + Integer.BYTES);
    if (length > LONGEST_BODY_BYTES) {
      throw new Malformed("the greeting has " + length + " bytes; is the token too long?");
    }
    if (stream.readableBytes() < ENVELOPE_BYTES + length) {
      return null;
    }
    byte[] body = new byte[length];
    stream.skipBytes(ENVELOPE_BYTES).readBytes(body);
    return new Input(body);
  }
}
