# Living in a project

A trial of a game met these. All figures are from three cores of a busy machine.

## Spring Boot

Boot 3.5 imposes Netty 4.1 on every dependency, and the client needs 4.2. No POM of Tern's can overrule that. A second transport on the JDK's sockets would be a second thing to test.
So the jar that `tern new` hands out has Netty and the transport under another name. With Boot 3.5.6 and WebFlux it starts, calls, and loads its own epoll beside Boot's.

## A wait in a continuation

To complete futures on a pool would cost every call a hand-over, and their order. So the client's futures throw if its own thread waits for them. `allOf` makes a plain future, which escapes this.

## An edit

`tern up --watch` ran an edit in 4.6 to 5.0 s, where the trial's `upgrade` took 16. Compiling in its own process and checking the build take 0.5 s, and stopping the node 0.5.
The rest is the node's start: 1.3 s until it listens, 1.5 s more until its directory has a leader, and 0.7 s until a shard serves. To swap classes in a running node would save those, but it would be a way of deploying that production never uses.

## Unproved queries

| option | result |
| --- | --- |
| Let a run of them share an object, and compare its encoding afterwards | Two queries that each reverse a list leave no trace, and the second has seen the first's change. Not built. |
| Give equal queries that wait together one answer | It helps only callers with the same arguments. Not built. |
| Prove more | Chosen. The trial's slow queries handed a number to a helper. A query that takes only immutable values from its actor may now call anything. |
| Ask [the marks of woven code](clean-rejections.md) whether the run wrote | Chosen too. It needs no proof, but a stream or a new list counts as a write. |

On an actor with 80,000 items, such a query is served 12,600 times a second, as a plain one is. One that hands the helper its map stays unproved, and the compiler names that line.
That one was served 150 to 190 times a second, and with the marks 13,400 times. The high figures are for 64 callers, whom the beat of 4 ms limits. Eight callers were enough to reach the low one.

## Large results in TypeScript

Any run of 16 digits, as in most doubles, sent an answer down a careful path of two regular expressions and a reviver. Medians of five, in ms, for 5 to 6 MB on Node 20:

| the result has | before | now | `JSON.parse` | by |
| --- | --- | --- | --- | --- |
| doubles | 543 | 73 | 67 | a test that passes over fractions |
| longs beyond 2^53 | 592 | 136 | 61 | a reader of one pass |
| a map with whole numbers for keys | 670 | 159 | 62 | the same |

## Each client

One node with one loop shared the cores with its client, in runs of 3 to 4 s. The large result has 80,000 items, and is 5.0 MB as JSON.

| through | a small query, p50 in ms | those of 64 callers, a second | the large result, p50 in ms |
| --- | --- | --- | --- |
| Java | 0.5 | 13,900 | 45 |
| HTTP, by Node's `fetch` | 0.8 | | 111 |
| TypeScript | 0.3 | 12,900 | 141 |
| C# on .NET 8 | 0.3 | 12,400 | 139 |
| C# on Mono 6.12 | 0.5 | 7,900 | 237 |

## `tern call`

| step, each on top of the last | s |
| --- | --- |
| the JVM alone, as it was; the script adds 0.1 | 1.39 |
| no optimizing compiler, and the serial collector | 1.13 |
| an archive of its classes, which the first call makes in 1.7 s more | 0.77 |
| no other command is described | about 0.6 |

So `./tern call` takes 0.7 s, and misses its target of 0.5. An AOT cache gained nothing over the archive. What is left is mostly picocli, Jackson's reading of the ledger, and the JDK's `HttpClient`, which loads all its certificates even for plain HTTP.
