package dev.tern.store.raft.group;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.io.IOException;
import java.io.UncheckedIOException;

/** JRaft's messages, to and from the transport's buffers with no copy in between. */
final class Protobufs {
  private Protobufs() {}

  static void write(Message message, Output out) {
    int size = message.getSerializedSize();
    int start = out.extend(size);
    try {
      message.writeTo(CodedOutputStream.newInstance(out.array(), start, size));
    } catch (IOException e) {
      throw new UncheckedIOException("a message was longer than it said", e);
    }
  }

  static <T> T parse(Parser<T> parser, Input body) {
    return parse(
        parser, CodedInputStream.newInstance(body.array(), body.position(), body.remaining()));
  }

  /** The message's bytes fields are valid only for as long as the body is. */
  static <T> T parseInPlace(Parser<T> parser, Input body) {
    CodedInputStream in =
        UnsafeByteOperations.unsafeWrap(body.array(), body.position(), body.remaining())
            .newCodedInput();
    in.enableAliasing(true);
    return parse(parser, in);
  }

  private static <T> T parse(Parser<T> parser, CodedInputStream in) {
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new Malformed("a Raft message does not parse: " + e.getMessage());
    }
  }
}
