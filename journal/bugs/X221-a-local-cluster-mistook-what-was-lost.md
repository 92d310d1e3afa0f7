# X221. A local cluster took a namesake for the lost region, and upgraded the lost one

**Showed** `tern lose` was repeated after `tern region join` had started new nodes under the name, and before they were members. From then on `tern up` would not start them,
and failed. By reading, another `region join` would have moved their disks to `D/lost`, even once they held actors.
Also, `tern upgrade` started a lost region's nodes, and then waited for them, with the cluster half upgraded.

**Cause** The folder noted a lost region by its name, and only `up` and `region join` read the note.

**Fix** The note is made for the nodes whose ports the topology lists as a lost region's. `tern upgrade` passes over them.

**Test** `FenceIT`. Both faults were seen on real processes before. The planted bug `X221-lost-by-name` puts the first back.
