import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tern.api.*;
import dev.tern.client.TernClient;
import java.util.concurrent.*;
import probes.*;

/** Makes the calls that come as lines of JSON, each through the Java client that it names. */
record Order(
    int id, String client, String[] seeds, String type, String key, String method, String view,
    int update, String idempotencyKey, String move) {}

final ObjectMapper json = new ObjectMapper();
final Map<String, TernClient> clients = new HashMap<>();

void main() throws IOException {
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    Order order = json.readValue(line, Order.class);
    TernClient tern = clients.get(order.client());
    switch (order.method()) {
      case "start" -> say(order, "answer", Map.of());
      case "connect" -> {
        clients.put(order.client(), TernClient.connect(order.seeds()));
        say(order, "answer", Map.of());
      }
      case "mint" -> say(order, "answer", Map.of("key", tern.mintKey()));
      default ->
          tell(order, "answer", order.type().equals("Board") ? board(tern, order) : ledger(tern, order));
    }
  }
  System.exit(0);
}

CompletableFuture<Map<String, Object>> ledger(TernClient tern, Order order) {
  LedgerRef ledger = LedgerRef.of(tern, order.key());
  if (order.move() != null) ledger = ledger.moveHere();
  if (order.idempotencyKey() != null) ledger = ledger.withIdempotencyKey(order.idempotencyKey());
  var calls = ledger.withVersion();
  return (order.method().equals("mark") ? calls.mark() : calls.append(order.update()))
      .thenApply(this::confirmed);
}

CompletableFuture<Map<String, Object>> board(TernClient tern, Order order) {
  BoardRef board = BoardRef.of(tern, order.key());
  if (order.view() != null) {
    View view = View.valueOf(order.view().toUpperCase(Locale.ROOT));
    return board.withView(view).withVersion().entries().thenApply(this::seen);
  }
  if (order.idempotencyKey() != null) board = board.withIdempotencyKey(order.idempotencyKey());
  return board.tentatively().append(order.update()).thenCompose(first -> {
    var verdict = first.verdict().thenApply(this::confirmed);
    if (first.receipt() == null) return verdict;
    tell(order, "verdict", verdict);
    return CompletableFuture.completedFuture(
        Map.of("status", "tentative", "version", first.version(), "receipt", first.receipt().token()));
  });
}

Map<String, Object> confirmed(Confirmed<Mark> it) {
  return it.result() == null
      ? Map.of("status", "confirmed", "version", it.version())
      : Map.of("status", "confirmed", "version", it.version(), "result", it.result());
}

Map<String, Object> seen(Reading<List<Integer>> it) {
  String status = it.tentative() ? "tentative" : "confirmed";
  return Map.of("status", status, "version", it.version(), "result", it.result(), "staleMs", it.staleMs());
}

Map<String, Object> failed(Throwable wrapped) {
  Throwable failure = wrapped instanceof CompletionException ? wrapped.getCause() : wrapped;
  String status =
      switch (failure) {
        case Rejected _ -> "rejected";
        case Refused _ -> "refused";
        case InDoubt _ -> "in_doubt";
        case Invalid _ -> "invalid";
        default -> "unreadable";
      };
  return Map.of("status", status, "reason", failure.toString(), "lost", failure instanceof Lost);
}

void tell(Order order, String kind, CompletableFuture<Map<String, Object>> answer) {
  answer.exceptionally(this::failed).thenAccept(fields -> say(order, kind, fields));
}

void say(Order order, String kind, Map<String, Object> fields) {
  IO.println(json.valueToTree(Map.of("id", order.id(), kind, fields)));
}
