package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.call.CallDates;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A copy's accounts, one for each client of the last term. They are part of its header until there
 * are many. Then they move to pages, from which one comes back whenever it is needed.
 */
final class VerdictTable {
  /** The largest result, and its length. */
  private static final int MOST_PAYLOAD_BYTES = Limits.RESULT_BYTES + Integer.BYTES;

  /** What one save moves, so that its batch has room for the header too. */
  private static final int MOST_MOVED_BYTES = 8 << 20;

  /** Up to 5 MiB of a header. Only updates that have not ended need one, at most. */
  private static final int MOST_METHOD_RANGES = 1 << 18;

  private final Long2ObjectLinkedOpenHashMap<ClientVerdicts> byClient;
  private LongFunction<@Nullable Input> paged = _ -> null;

  /** Where the verdicts go, for the accounts in pages that await some. */
  private @Nullable Long2ObjectOpenHashMap<Peer> peers;

  VerdictTable(int expected) {
    byClient = new Long2ObjectLinkedOpenHashMap<>(expected);
  }

  /** Says where to find the accounts that the header lacks. */
  void overflowsTo(LongFunction<@Nullable Input> pages) {
    paged = pages;
  }

  /** Those in the header. */
  Collection<ClientVerdicts> all() {
    return byClient.values();
  }

  boolean inHeader(long client) {
    return byClient.containsKey(client);
  }

  @Nullable ClientVerdicts find(long client) {
    ClientVerdicts account = byClient.get(client);
    if (account == null && paged.apply(client) instanceof Input record) {
      account = ClientVerdicts.read(record);
      account.noteDate(CallDates.read(record));
      account.peer = peers == null ? null : peers.remove(client);
      byClient.put(client, account);
    }
    return account;
  }

  /** As {@link #find}, but an account in a page stays there, and must not be changed. */
  @Nullable ClientVerdicts peek(long client) {
    ClientVerdicts account = byClient.get(client);
    return account == null && paged.apply(client) instanceof Input record
        ? ClientVerdicts.read(record)
        : account;
  }

  /** Leaves in the header only the accounts that do not fit a page, or that a read refers to. */
  void moveTo(CopyPages.PagesOfTable pages, LongPredicate awaitsVerdicts, Output scratch) {
    int movedBytes = 0;
    for (var each = all().iterator(); each.hasNext() && movedBytes < MOST_MOVED_BYTES; ) {
      ClientVerdicts account = each.next();
      if (account.tracking || account.hasArchived() || account.hasRunsAside()) {
        continue;
      }
      account.write(scratch.truncate(0));
      CallDates.write(account.bornMs(), scratch);
      if (pages.put(account.client, account.expiresAtS(), scratch)) {
        movedBytes += scratch.size();
        each.remove();
        if (account.peer != null && awaitsVerdicts.test(account.client)) {
          peers = peers == null ? new Long2ObjectOpenHashMap<>() : peers;
          peers.put(account.client, account.peer);
        }
      }
    }
  }

  void remove(long client) {
    byClient.remove(client);
  }

  /** A client's account, opened if need be, and kept for a term from now. */
  ClientVerdicts touch(long client, long nowS, LongSupplier judgingTimeS) {
    ClientVerdicts account = find(client);
    if (account == null) {
      account = new ClientVerdicts(client);
      account.noteOpening(judgingTimeS.getAsLong());
      byClient.put(client, account);
    }
    account.touch(nowS);
    return account;
  }

  boolean anyArchived() {
    for (ClientVerdicts account : all()) {
      if (account.hasArchived()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Once results and reasons together pass the largest that one may be, drops those of the clients
   * silent for longest. Whether each update was applied, and at which version, is still known.
   */
  void shedResults() {
    long excessBytes = -MOST_PAYLOAD_BYTES;
    for (ClientVerdicts account : all()) {
      excessBytes += account.payloadBytes();
    }
    if (excessBytes > 0) {
      for (ClientVerdicts account :
          all().stream().sorted(Comparator.comparingLong(ClientVerdicts::expiresAtS)).toList()) {
        excessBytes -= account.shed(excessBytes);
      }
    }
  }

  /** Once the keys' methods take too much room, forgets those of the clients with the most. */
  void shedMethods() {
    long excess = -MOST_METHOD_RANGES;
    for (ClientVerdicts account : all()) {
      excess += account.methodRanges();
    }
    if (excess > 0) {
      var mostFirst =
          all().stream()
              .sorted(Comparator.comparingInt(ClientVerdicts::methodRanges).reversed())
              .iterator();
      while (excess > 0) {
        ClientVerdicts account = mostFirst.next();
        excess -= account.methodRanges();
        account.forgetMethods();
      }
    }
  }

  static VerdictTable read(Input in) {
    int count = in.readCount();
    VerdictTable accounts = new VerdictTable(count + 1);
    for (int i = 0; i < count; i++) {
      ClientVerdicts account = ClientVerdicts.read(in);
      accounts.byClient.put(account.client, account);
    }
    return accounts;
  }

  /** The dates come last in a header, which in disk formats before 6 ends before them. */
  void readDates(Input in) {
    if (in.remaining() > 0) {
      all().forEach(account -> account.noteDate(CallDates.read(in)));
    }
  }

  void writeDates(Output out) {
    all().forEach(account -> CallDates.write(account.bornMs(), out));
  }

  void write(Output out) {
    out.writeList(all(), ClientVerdicts::write);
  }
}
