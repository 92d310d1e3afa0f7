# What `/readyz` means

## The problem

A node counted as ready once its replicas had caught up, and stayed so. With two of the store's three members killed and most hosts alive, it refused
every call that needs the store and still answered 200. A node that hosts nothing kept its last routes, and its 200, when no host was left.

## The options

| option | why, or why not |
| --- | --- |
| Ask the node's own replicas whether they have a leader | Many hosts have no replica, and none has with PostgreSQL. It is used only on a node that hosts nothing. |
| Remember whether the last commit failed | An idle host sends none, and a balancer makes an unready node idle. |
| Check the store on a timer | An idle region would no longer leave its store alone. |
| **Check the store when asked** | Chosen. `StoreProbe` sends each group a commit that changes nothing [but must reach its disks](bugs/K49-ready-with-hung-disks.md), at most four rounds a second however many ask, and waits 1.2 s so that an election goes unnoticed. |

None of the rejected options was built.

## What a balancer should do

A region's nodes lose their store together, and their copies in memory still serve tentative calls. A balancer that dropped them all would take that
away. So `/readyz?tentative=true` leaves the store out, and the Kubernetes probe uses it. Plain `/readyz` suits whatever chooses between regions, and the tools that
wait for a cluster. Losing another region makes no node unready, as promise 5 requires.

A host that heard any other node counted as in touch. With one node dead and another restarted, it had no lease and refused every tentative call, and still answered 200.
So a host is also unready after 3 s with no lease.

## Not done

- A node that hosts nothing makes no commit, and goes by whether its own replicas have a leader.
- A node that hosts nothing takes about 12 s to notice that it is cut off, and a host 1.5 s.
- `tern_ready` and the console go by the tentative form. The store has alerts of its own.
