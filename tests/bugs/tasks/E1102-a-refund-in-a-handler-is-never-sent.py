"""A task that refunds in a handler and lets the failure go on never refunds, and never ends. The release refunds and rejects.

With CONTROL=1 the handler awaits the refund before it throws the failure on.
"""
import sys; sys.dont_write_bytecode = True
from tasklib import *

PAY = f"{DEBIT}.thenCompose(_ -> {work(ALWAYS)}).thenCompose(_ -> {CREDIT})"
expect("rejected", [100, 100], **(dict(
    awaited=PAY + f".exceptionallyCompose(e -> {REFUND}.thenCompose(_ -> CompletableFuture.failedFuture(e)))") if CONTROL else dict(
    inWhenComplete=PAY + f".whenComplete((_, e) -> {{ if (e != null) {REFUND}; }})",
    inExceptionally=PAY + f'.exceptionally(e -> {{ {REFUND}; throw new IllegalStateException("payment failed", e); }})')))
