package dev.tern.testkit.tasks;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Letter;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A single-instance list of postings. */
@Actor(Instances.SINGLE)
public class Wallet {
  private List<Posting> postings = new ArrayList<>();

  @Update
  public int post(Posting posting) {
    postings.add(posting);
    return postings.size();
  }

  @Query
  public int count() {
    return postings.size();
  }

  @Query
  public List<Posting> postings() {
    return postings;
  }

  /** Has a letter or a reminder start the job, at once or as the fallback of a rejected task. */
  @Update
  public void order(UpdateContext context, Job job, String wallet) {
    Letter work =
        wallet.equals(JobRun.POOL)
            ? SharedWalletRef.to(wallet).work(job)
            : WalletRef.to(wallet).work(job);
    Letter letter = job.id() % 3 == 0 ? WalletRef.to(wallet).decline().orElse(work) : work;
    if (job.isOrderedForLater()) {
      context.remind("job " + job.id(), Duration.ofMillis(500), letter);
    } else {
      context.send(letter);
    }
  }

  @Task
  public static CompletableFuture<Void> decline(TaskContext context) {
    return context.blocking(
        () -> {
          throw new Rejected("declined");
        });
  }

  /** Does the job, and returns every posting that it made. */
  @Task
  public static CompletableFuture<List<Posting>> work(TaskContext context, Job job) {
    return new JobRun(context, job).start();
  }
}
