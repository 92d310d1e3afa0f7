package dev.tern.transport;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A channel past its handshake. It counts silence in sweeps and not by the clock, so that sending
 * and receiving read no clock, and a pause of this process is not held against the peer.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final long SWEEP_MS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** The peer that a connection serves. */
  interface Owner extends Peer {
    /** Called every {@link #SWEEP_MS} while the connection is open. */
    void swept(Connection connection);

    /** What the frames of this connection bear and raise. */
    CutNumber cutNumber();

    default int largestFrameBytes() {
      return FrameWriter.LARGEST_FRAME_BYTES;
    }

    default void receive(Endpoint endpoint, Protocol protocol, Input message) {
      endpoint.deliver(this, protocol, message);
    }

    /** Called after each read, which may have left part of a frame in the buffer. */
    default void readEnded(int bytes) {}
  }

  private final Channel channel;
  private final Owner owner;
  private final DozingPoller poller;
  private final FrameReader reader;
  private final TrafficCounters.Totals totals;
  private @Nullable PlainSocket plain;
  private boolean unanswered;
  private boolean answerOwed;
  private int unansweredSweeps;
  private int sweepsSinceRead;
  private int sweepsSinceWrite;
  private long heardAtMs;
  private long silentMs;

  private Connection(Endpoint endpoint, Channel channel, Owner owner, String region) {
    this.channel = channel;
    this.owner = owner;
    this.poller = endpoint.poller();
    this.reader =
        new FrameReader(
            owner.largestFrameBytes(),
            owner.cutNumber(),
            (protocol, in) -> owner.receive(endpoint, protocol, in));
    this.totals = endpoint.transport().traffic().with(region);
  }

  static Connection open(Endpoint endpoint, Channel channel, Owner owner, String region) {
    Connection connection = new Connection(endpoint, channel, owner, region);
    channel.pipeline().addLast(connection);
    channel.closeFuture().addListener(_ -> connection.reader.discard());
    endpoint.watch(connection);
    return connection;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  long roomBytes() {
    return channel.isOpen() ? channel.bytesBeforeUnwritable() : 0;
  }

  /** Empties the frames into the socket. */
  void write(FrameWriter frames) {
    try {
      Output out = frames.seal();
      noteWrite(out.size());
      int taken = plain == null ? 0 : plain.write(out.array(), out.size());
      int rest = out.size() - taken;
      if (rest > 0) {
        write(SpareBuffer.take(rest, channel.alloc()).writeBytes(out.array(), taken, rest));
      }
    } finally {
      frames.clear();
    }
  }

  /** If bytes came in and nothing has gone back for a whole sweep, says so with an empty frame. */
  void acknowledge() {
    if (answerOwed && sweepsSinceWrite > 1 && channel.isWritable()) {
      noteWrite(FrameWriter.HEADER_BYTES);
      write(channel.alloc().ioBuffer(FrameWriter.HEADER_BYTES).writeZero(FrameWriter.HEADER_BYTES));
    }
  }

  private void noteWrite(int bytes) {
    totals.sentBytes().add(bytes);
    totals.writes().increment();
    unanswered = true;
    answerOwed = false;
    sweepsSinceWrite = 0;
  }

  private void write(ByteBuf bytes) {
    channel.writeAndFlush(bytes, channel.voidPromise());
  }

  /** How long ago the first write was that no read has followed. */
  long unansweredMs() {
    return unansweredSweeps * SWEEP_MS;
  }

  long idleMs() {
    return Math.min(sweepsSinceRead, sweepsSinceWrite) * SWEEP_MS;
  }

  /**
   * The side that dialled closes first. A close from the other would look to it like a crash. But
   * what a cut has held back for long must never arrive, so here writes do not count, and pauses
   * do.
   */
  boolean abandoned(TransportSettings settings) {
    return idleMs() > 2 * settings.idleMs() + SWEEP_MS
        || silentMs > Math.min(4 * settings.idleMs(), Network.LONGEST_SILENCE_MS);
  }

  int bufferBytes() {
    return reader.bufferBytes();
  }

  void trim() {
    reader.trim();
  }

  void sweep(long nowMs) {
    heardAtMs = sweepsSinceRead == 0 ? nowMs : heardAtMs;
    silentMs = nowMs - heardAtMs;
    sweepsSinceRead++;
    sweepsSinceWrite++;
    if (unanswered) {
      unansweredSweeps++;
    }
    owner.swept(this);
  }

  void close() {
    channel.close();
  }

  /** Closes with a reset, so that the kernel does not deliver stale bytes when a cut heals. */
  void abort() {
    if (channel.isOpen()) {
      Sockets.reset(channel);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    take(bytes.nioBuffer());
    // The handshake's handlers go, and that of TLS stays.
    if (plain == null
        && channel.pipeline().first() == this
        && PlainSocket.of(channel, poller) instanceof PlainSocket socket) {
      plain = socket;
      poller.readFirst(channel, () -> read(socket));
    }
  }

  /** Returns false if the channel must read for itself. */
  private boolean read(PlainSocket socket) {
    try {
      int count = Sockets.READ_BYTES;
      for (int i = 0; i < Sockets.READS_PER_TURN && count == Sockets.READ_BYTES; i++) {
        if (!(socket.read() instanceof ByteBuffer bytes)) {
          return i > 0;
        }
        count = bytes.remaining();
        if (count > 0) {
          take(bytes);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      channel.pipeline().fireExceptionCaught(e);
    }
    return true;
  }

  private void take(ByteBuffer bytes) {
    int count = bytes.remaining();
    totals.receivedBytes().add(count);
    unanswered = false;
    answerOwed = true;
    unansweredSweeps = 0;
    sweepsSinceRead = 0;
    if (channel.isOpen()) {
      poller.read(count);
      reader.feed(bytes);
      owner.readEnded(count);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    switch (Tls.failureIn(cause) instanceof IOException failure ? failure : cause) {
      case Malformed _ ->
          LOG.warn("Dropping the connection with {}: {}", owner, cause.getMessage());
      case IOException _ -> LOG.debug("The connection with {} broke", owner, cause);
      default -> LOG.error("Dropping the connection with {}", owner, cause);
    }
    close();
  }
}
