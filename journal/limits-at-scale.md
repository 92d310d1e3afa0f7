# The four runs that collapsed, again

## The questions

Four runs on separate machines collapsed before `73e3d2378`. Their storms were then reproduced and mended on one machine, which holds 27,000 sockets and shares one disk among all its nodes.
So only more machines can tell whether the same loads now keep every rule of safety, give every verdict, and serve again by themselves.

| question | the smallest cluster that answers it |
| --- | --- |
| Does one lobby bear 150,000 updates a second from real sockets, or at least serve near its capacity and give every verdict? | 6 servers and 4 generators. A process may open 20,000 files. |
| Do the players of a killed gateway come back among half a million, while the others keep their sockets? | 42 servers and 32 generators, for the same reason. |
| Does a region of 137 machines of one core come into service, and bear the peak's faults? | 500 machines, at half the scale. |
| Does the lobby's backlog drain after a cut of 60 s, at 750,000 updates a second? | 15 servers and 5 generators. |
