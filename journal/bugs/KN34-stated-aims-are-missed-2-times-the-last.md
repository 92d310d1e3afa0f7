# KN34. Stated aims are missed: 2 times the last release's calls a CPU-second

**Open.**

**Found by** A reading of the project's own records.

**Showed** Stated aims are missed: 2 times the last release's calls a CPU-second (1.47), standbys within a quarter more CPU, a socket call in 40 µs (98), 99% on time while a zone reconnects (96.9%), and a leave at 20,000 actors a second.

**Takes** plain use. **Evidence** real.

**Left to try** journal/leave-pace.diff, not adopted.

**Test** `./tern bench`.
