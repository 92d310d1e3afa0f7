package old;

import dev.tern.api.spi.Answer;
import dev.tern.client.TernClient;
import java.util.concurrent.Semaphore;

/** A client of the release. It sends a backlog much faster than curl could. */
final class Guest {
  private Guest() {}

  /**
   * Given a seed and a count, prints the receipts of so many tickets. Without a count, attends an
   * inn until it is killed.
   */
  public static void main(String[] arguments) throws InterruptedException {
    try (TernClient tern = TernClient.connect(arguments[0])) {
      if (arguments.length == 1) {
        tern.watch(InnRef.Requests.attend("inn0", "ana"), _ -> {});
        Thread.currentThread().join();
      }
      int count = Integer.parseInt(arguments[1]);
      Semaphore unanswered = new Semaphore(100);
      for (int i = 0; i < count; i++) {
        unanswered.acquire();
        tern.call(
            RaffleRef.Requests.draw("fair"),
            answer -> {
              if (answer instanceof Answer.Tentative it) {
                System.out.println(it.receipt().token());
                unanswered.release();
              }
            });
      }
      unanswered.acquire(100);
    }
  }
}
