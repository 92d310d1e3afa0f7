package dev.tern.server.http;

import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.core.port.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may ask of a node. No method blocks. A future that fails with {@link
 * IllegalArgumentException} means that the request is wrong; any other failure is worth a retry.
 */
public interface OperatorApi {
  /** Why a node that is otherwise sound will never be ready again. */
  String REGION_LEFT = "this node's region has left; call another";

  /** How far a long operation has come. Asking again is harmless, and is how one waits. */
  record Progress(boolean done, String progress) {}

  /** What keeps the node from serving even tentative calls, in words; nothing if it can. */
  CompletableFuture<List<String>> waitingFor();

  /** Whether the region's store can be reached from here. It may take 1.2 s. */
  CompletableFuture<Boolean> storeAnswers();

  /**
   * What does not keep this node from serving, but makes it unsafe to restart another: a replica
   * here that does not vote, whose group has no leader, or that cannot grow.
   */
  List<String> warnings();

  /** A JSON object. */
  CompletableFuture<byte[]> status();

  /** The whole cluster as a JSON object, with so many seconds of history. It may take 4 s. */
  CompletableFuture<byte[]> overview(int historyS);

  /** Where one actor is, as a JSON object. It may take 4 s. */
  CompletableFuture<byte[]> inspect(String type, String key);

  /** The first actors after a name that hold dead letters, as a JSON object. It may take 4 s. */
  CompletableFuture<byte[]> deadLetterSenders(String after);

  /** Lists the first stuck tasks after an id, or drops the one that has it. It may take 4 s. */
  CompletableFuture<byte[]> stuckTasks(String id, boolean drop);

  /** Lists some unfinished tasks of one {@code Type.method}. It may take 4 s. */
  CompletableFuture<byte[]> unfinishedTasks(String method);

  /** Has an actor obey an order about its dead letters, and gives its report as a JSON object. */
  CompletableFuture<byte[]> deadLetters(String type, String key, DeadLetterOrder order);

  /** Counts a response of the HTTP port, which may have been refused before any host saw it. */
  void responded(int code);

  /** Prometheus text. */
  CompletableFuture<String> metrics();

  /**
   * Has all nodes purge a shard's files as of each region's erasure mark, and says what is left.
   */
  CompletableFuture<List<String>> purge(int shard, Map<Integer, Long> marks);

  CompletableFuture<Progress> leaveRegion(@Nullable String heir);

  CompletableFuture<Progress> drainNode();

  CompletableFuture<Progress> evictIdle();

  /** Lifts one of the region's bans by its id, or "all". */
  CompletableFuture<Progress> releaseBan(String id);

  /**
   * Has every group stop waiting for a node, unless it answers. Ask until it is done.
   *
   * @param fenced whether its power has been cut. If not, this only checks that a group waits.
   */
  CompletableFuture<Progress> declareGone(Address node, boolean fenced);

  /** Founds the region's store, unless it has one. */
  CompletableFuture<Progress> init();

  /** False from the node's start until it is fit to answer calls in time. */
  boolean warm();
}
