package dev.tern.testkit.tasks;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A multi-instance list of postings. */
@Actor(Instances.MULTI)
public class SharedWallet {
  private List<Posting> postings = new ArrayList<>();

  @Update
  public int post(Posting posting) {
    postings.add(posting);
    return postings.size();
  }

  @Query
  public List<Posting> postings() {
    return postings;
  }

  /** Does the job, and returns every posting that it made. */
  @Task
  public static CompletableFuture<List<Posting>> work(TaskContext context, Job job) {
    return new JobRun(context, job).start();
  }
}
