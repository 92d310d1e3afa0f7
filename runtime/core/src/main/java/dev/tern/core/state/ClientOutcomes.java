package dev.tern.core.state;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one actor's numbered calls that their clients have not yet acknowledged, and each
 * client's floor. They are part of the actor's header, so they commit and move with its state.
 */
public final class ClientOutcomes {
  /** How long a silent client, or a named call, is remembered. Fifteen minutes are promised. */
  public static final long KEPT_S = 20 * 60;

  /** Beyond this many clients, a map finds one faster than a walk. */
  private static final int FEW_CLIENTS = 8;

  private static final String NO_REASON = "not kept";

  private final List<Client> clients = new ArrayList<>(2);
  private @Nullable Long2ObjectOpenHashMap<Client> byId;

  /** The outcome of a call, or null if it has none or its client's floor has passed it. */
  public @Nullable Answer find(CallId id) {
    Client client = client(id.client());
    int at = client == null ? -1 : client.search(id.sequence());
    return at < 0 ? null : client.answers[at];
  }

  /** What a call that has been seen before is told, or null if it should run. */
  public @Nullable Answer recall(CallId id) {
    return id.sequence() < floor(id.client())
        ? new Answer.InDoubt("this is a late repeat of a call that its client has finished with")
        : find(id);
  }

  /** The lowest number that the client may still send or ask about. */
  public long floor(long clientId) {
    Client client = client(clientId);
    return client == null ? 0 : client.floor;
  }

  /** How many outcomes a client would be left with under this floor. */
  public int countFrom(long clientId, long floor) {
    Client client = client(clientId);
    if (client == null) {
      return 0;
    }
    int at = client.search(floor);
    return client.end - (at < 0 ? -at - 1 : at);
  }

  public void raiseFloor(long clientId, long floor, long nowS) {
    touch(clientId, nowS).raiseFloor(floor);
  }

  public void add(CallId id, Answer outcome, long bornMs, long nowS) {
    Client client = touch(id.client(), nowS);
    client.add(id.sequence(), outcome);
    client.bornMs = Math.max(client.bornMs, bornMs);
  }

  /** Notes the method of a call that has an outcome. Only a key can come back with another. */
  public void noteMethod(CallId id, int method) {
    if (NumberedKey.spells(id) && client(id.client()) instanceof Client client) {
      client.methods = client.methods == null ? new KeyMethods() : client.methods;
      client.methods.add(id.sequence(), method);
    }
  }

  public boolean usedForOtherMethod(CallId id, int method) {
    return client(id.client()) instanceof Client it
        && it.methods != null
        && it.methods.contradicts(id.sequence(), method);
  }

  /** The date of a client's latest call, or 0. */
  public long bornMs(long clientId) {
    return client(clientId) instanceof Client it ? it.bornMs : 0;
  }

  /** How many of the outcomes are of updates that were lost. */
  public long lostCount() {
    return clients.stream().mapToLong(client -> client.lostCount).sum();
  }

  public boolean knows(long clientId) {
    return client(clientId) != null;
  }

  public int clientCount() {
    return clients.size();
  }

  public boolean isEmpty() {
    return clients.isEmpty();
  }

  /** Forgets the clients that have been silent for too long, if their latest dates are let go. */
  public void forgetExpired(long nowS, LongPredicate letsGo) {
    if (clients.removeIf(client -> client.expiresAtS < nowS && letsGo.test(client.bornMs))) {
      byId = null;
    }
  }

  /**
   * Once results and reasons together pass a size, drops those of the clients silent for longest.
   * Whether each call was applied, and at which version, is still known.
   */
  public void shedResults(long mostBytes) {
    long excessBytes = -mostBytes;
    for (Client client : clients) {
      excessBytes += client.payloadBytes;
    }
    if (excessBytes > 0) {
      for (Client client :
          clients.stream().sorted(Comparator.comparingLong(it -> it.expiresAtS)).toList()) {
        excessBytes -= client.shed(excessBytes);
      }
    }
  }

  /** Drops every result and reason, however short. */
  public void dropResults() {
    for (Client client : clients) {
      for (int i = client.start; i < client.end; i++) {
        if (hasPayload(client.answers[i])) {
          client.answers[i] = withoutPayload(client.answers[i]);
        }
      }
      client.payloadBytes = 0;
    }
  }

  /** The same for stored ones. */
  public static void copyWithoutResults(Input in, Output out) {
    ClientOutcomes outcomes = read(in);
    outcomes.dropResults();
    outcomes.write(out);
  }

  /** Whether an answer has a result or a reason that the actor gave. */
  public static boolean hasPayload(Answer answer) {
    return AnswerCodec.payloadBytes(answer) > 0
        && !answer.equals(LiveState.WAS_DELETED)
        && !(answer instanceof Answer.Rejected it && it.reason().equals(NO_REASON));
  }

  /** Whether any of these has. */
  public boolean havePayloads() {
    return clients.stream()
        .flatMap(it -> Arrays.stream(it.answers, it.start, it.end))
        .anyMatch(ClientOutcomes::hasPayload);
  }

  /** A confirmation without its result, or a rejection without its reason. */
  public static Answer withoutPayload(Answer outcome) {
    return outcome instanceof Answer.Confirmed it
        ? new Answer.Confirmed(it.version(), null)
        : new Answer.Rejected(NO_REASON, ((Answer.Rejected) outcome).lost());
  }

  /** Restates expiry on another shard's clock. */
  public void shiftClock(long byS) {
    for (Client client : clients) {
      client.expiresAtS = Math.max(0, client.expiresAtS + byS);
    }
  }

  public static ClientOutcomes read(Input in) {
    ClientOutcomes outcomes = new ClientOutcomes();
    for (int left = in.readCount(); left > 0; left--) {
      Client client = new Client(in.readLong());
      client.expiresAtS = in.readVarLong();
      client.floor = in.readVarLong();
      long sequence = client.floor;
      for (int answers = in.readCount(); answers > 0; answers--) {
        sequence += in.readVarLong();
        client.add(sequence, AnswerCodec.read(in));
      }
      outcomes.clients.add(client);
    }
    // Disk formats before 6 end here.
    for (int i = 0; i < outcomes.clients.size() && in.remaining() > 0; i++) {
      outcomes.clients.get(i).bornMs = CallDates.read(in);
    }
    // Those before 7 end here, and so does an actor that has had no numbered key.
    for (int i = 0; i < outcomes.clients.size() && in.remaining() > 0; i++) {
      Client client = outcomes.clients.get(i);
      client.methods = in.readBoolean() ? KeyMethods.read(in, client.floor) : null;
    }
    return outcomes;
  }

  public void write(Output out) {
    out.writeVarLong(clients.size());
    for (Client client : clients) {
      out.writeLong(client.id).writeVarLong(client.expiresAtS).writeVarLong(client.floor);
      out.writeVarLong(client.end - client.start);
      long previous = client.floor;
      for (int i = client.start; i < client.end; i++) {
        AnswerCodec.write(client.answers[i], out.writeVarLong(client.sequences[i] - previous));
        previous = client.sequences[i];
      }
    }
    boolean anyMethods = false;
    for (Client client : clients) {
      CallDates.write(client.bornMs, out);
      anyMethods |= client.methods != null;
    }
    if (anyMethods) {
      for (Client client : clients) {
        out.writeBoolean(client.methods != null);
        if (client.methods != null) {
          client.methods.write(out, client.floor);
        }
      }
    }
  }

  private Client touch(long clientId, long nowS) {
    Client client = client(clientId);
    if (client == null) {
      client = new Client(clientId);
      clients.add(client);
      if (byId != null) {
        byId.put(clientId, client);
      }
    }
    client.expiresAtS = nowS + KEPT_S;
    return client;
  }

  private @Nullable Client client(long clientId) {
    if (clients.size() <= FEW_CLIENTS) {
      for (Client client : clients) {
        if (client.id == clientId) {
          return client;
        }
      }
      return null;
    }
    if (byId == null) {
      byId = new Long2ObjectOpenHashMap<>(clients.size());
      for (Client client : clients) {
        byId.put(client.id, client);
      }
    }
    return byId.get(clientId);
  }

  /** One client's outcomes, sorted by number, in the range {@code start} to {@code end}. */
  private static final class Client {
    final long id;
    long floor;
    long expiresAtS;
    long bornMs;
    long[] sequences = new long[2];
    Answer[] answers = new Answer[2];
    int start;
    int end;
    long payloadBytes;
    int lostCount;
    @Nullable KeyMethods methods;

    Client(long id) {
      this.id = id;
    }

    int search(long sequence) {
      boolean newest = start == end || sequence > sequences[end - 1];
      return newest ? -end - 1 : Arrays.binarySearch(sequences, start, end, sequence);
    }

    void raiseFloor(long to) {
      floor = Math.max(floor, to);
      for (; start < end && sequences[start] < floor; start++) {
        payloadBytes -= droppableBytes(answers[start]);
        lostCount -= isLost(answers[start]) ? 1 : 0;
        answers[start] = null;
      }
    }

    void add(long sequence, Answer answer) {
      if (sequence < floor || search(sequence) >= 0) {
        return;
      }
      if (end == sequences.length) {
        int capacity = 2 * (end - start + 1);
        sequences = Arrays.copyOfRange(sequences, start, start + capacity);
        answers = Arrays.copyOfRange(answers, start, start + capacity);
        end -= start;
        start = 0;
      }
      int at = -search(sequence) - 1;
      System.arraycopy(sequences, at, sequences, at + 1, end - at);
      System.arraycopy(answers, at, answers, at + 1, end - at);
      sequences[at] = sequence;
      answers[at] = answer;
      end++;
      payloadBytes += droppableBytes(answer);
      lostCount += isLost(answer) ? 1 : 0;
    }

    /** Drops results and reasons, oldest first, and returns how many bytes that freed. */
    long shed(long wantedBytes) {
      long freedBytes = 0;
      for (int i = start; i < end && freedBytes < wantedBytes; i++) {
        int bytes = droppableBytes(answers[i]);
        if (bytes > 0) {
          freedBytes += bytes;
          answers[i] = withoutPayload(answers[i]);
        }
      }
      payloadBytes -= freedBytes;
      return freedBytes;
    }

    private static boolean isLost(Answer answer) {
      return answer instanceof Answer.Rejected it && it.lost();
    }

    private static int droppableBytes(Answer answer) {
      return Math.max(0, AnswerCodec.payloadBytes(answer) - NO_REASON.length());
    }
  }
}
