package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;

/** The only messages that pass between nodes whatever their identities. */
sealed interface IdentityMessage extends Message {
  @Override
  default Protocol protocol() {
    return Protocol.IDENTITY;
  }

  static IdentityMessage read(Input in) {
    boolean answers = in.readBoolean();
    Who question = new Who(in.readLong(), in.readLong(), Address.read(in));
    if (!answers) {
      return question;
    }
    NodeIdentity node = NodeIdentity.read(in);
    // Older nodes do not spell their address.
    return new IAm(question, node, in.remaining() == 0 ? question.whom() : Address.read(in));
  }

  /**
   * @param run drawn by the asker at its start, so that it takes no answer meant for an earlier run
   * @param whom as the asker spells it
   */
  record Who(long run, long askedAtMs, Address whom) implements IdentityMessage {
    @Override
    public void write(Output out) {
      writeFields(out.writeBoolean(false));
    }

    private void writeFields(Output out) {
      whom.write(out.writeLong(run).writeLong(askedAtMs));
    }
  }

  /**
   * @param address as the node itself spells it, and so its replicas
   */
  record IAm(Who question, NodeIdentity node, Address address) implements IdentityMessage {
    @Override
    public void write(Output out) {
      question.writeFields(out.writeBoolean(true));
      node.write(out);
      address.write(out);
    }
  }
}
