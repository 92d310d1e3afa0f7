# Built, and not landed

Each is a diff against `e8a8abcd` or a commit just after it. None has passed the whole of `./tern test`.

| change | what it gave | why it is not in |
| --- | --- | --- |
| [Assignments as changes, gathering shards after growth, and `growth.toml`](unlanded-growth.diff) | In virtual time a kill among 1,000 hosts sent 0.5 MB, not 6.8. Growth left 200 runs of shards, not 462 or 993. | It changes every cluster's traffic, and had 606 seeds. Its one real run, from 3 nodes to 36 and back on four saturated cores, was void and failed 25 of 65,000 calls. |
| [A standby stays ready while its successor fills](unlanded-standby-succession.diff) | A leave left regions unpromotable for 1.2 s, and slow holders stalled letters for under 5 s. | It needs a fault test's lag cut from 4 s to 2.7. No seed destroys a region during a succession. |
| [Shards by capacity, cheaper polls among many nodes, `OptionalInt` and `Collection`, a metric of sockets, renamed span attributes, sources and Javadoc in the archive, roles in the bench, a glossary, and a looser check of the feed](unlanded-features.diff) | See [mixed machines](mixed-machines.md), [the second trial](second-trial.md) and [T702](bugs/T702-two-feeds-end-at-different-versions.md). | Bugs came first. This diff is against the commit that added it, and did pass the tests. |
