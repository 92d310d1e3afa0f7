package dev.tern.core.shard;

import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import java.util.ArrayList;
import java.util.List;

/** Gathers the replies that a run's calls get in one turn, and sends them as one message. */
public final class RunReplies implements Peer {
  private static final int MOST_BYTES = 256 << 10;

  private final Loop loop;
  private final Peer caller;
  private List<CallMessage.Reply> unsent = List.of();
  private int unsentBytes;
  private int unanswered;

  public RunReplies(Loop loop, Peer caller, int calls) {
    this.loop = loop;
    this.caller = caller;
    this.unanswered = calls;
  }

  @Override
  public boolean send(Message message) {
    CallMessage.Reply reply = (CallMessage.Reply) message;
    if (unsent.isEmpty()) {
      unsent = new ArrayList<>(unanswered);
      loop.execute(this::flush);
    }
    unsent.add(reply);
    unsentBytes += AnswerCodec.payloadBytes(reply.answer());
    if (--unanswered == 0 || unsentBytes >= MOST_BYTES) {
      flush();
    }
    return true;
  }

  private void flush() {
    if (!unsent.isEmpty()) {
      CallMessage.Replies replies = new CallMessage.Replies(unsent);
      unsent = List.of();
      unsentBytes = 0;
      caller.send(replies);
    }
  }
}
