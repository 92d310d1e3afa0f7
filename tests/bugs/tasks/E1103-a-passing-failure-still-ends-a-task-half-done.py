"""One passing failure of blocking work, which nothing makes up for, still rejects a task after its debit (as E908).

With CONTROL=1 the work does not fail.
"""
import sys; sys.dont_write_bytecode = True
from tasklib import *

ONCE = work(0 if CONTROL else 1, "a")
PAY = f"{DEBIT}.thenCompose(_ -> {ONCE}).thenCompose(_ -> {CREDIT})"
expect("confirmed", [95, 105],
       besideCaughtGroup=f"{DEBIT}.thenCompose(_ -> CompletableFuture.allOf({ONCE}.whenComplete((_, _) -> {COUNT}),"
                         f" CompletableFuture.allOf({work(ALWAYS, 'b')}).exceptionallyCompose(_ -> {COUNT}))).thenCompose(_ -> {CREDIT})",
       awaitedFinally=PAY + f".handle((v, e) -> {COUNT}.thenCompose(_ -> e == null ? CompletableFuture.completedFuture(v)"
                            " : CompletableFuture.<Long>failedFuture(e))).thenCompose(it -> it)",
       reworded=PAY + ".exceptionally(e -> { throw new IllegalStateException(e.getMessage()); })")
