package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.call.CallDates;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A copy's accounts, one for each client of the last term. They are part of its header. */
final class VerdictTable {
  /** The largest result, and its length. */
  private static final int MOST_PAYLOAD_BYTES = Limits.RESULT_BYTES + Integer.BYTES;

  private final Long2ObjectLinkedOpenHashMap<ClientVerdicts> byClient;

  VerdictTable(int expected) {
    byClient = new Long2ObjectLinkedOpenHashMap<>(expected);
  }

  Collection<ClientVerdicts> all() {
    return byClient.values();
  }

  @Nullable ClientVerdicts find(long client) {
    return byClient.get(client);
  }

  /** A client's account, opened if need be, and kept for a term from now. */
  ClientVerdicts touch(long client, long nowS) {
    ClientVerdicts account = byClient.get(client);
    if (account == null) {
      account = new ClientVerdicts(client);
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
