# X61. A retired token key stayed trusted, if the new file could not be read at first

**Showed** A file of keys changed, and the first attempt to read it failed, as when it is copied in and only then given to the node's user, or the node is short of descriptors. The node kept the old keys until it was restarted. So it was with certificates.

**Cause** `ReloadingFiles` took the file's size and time for seen before it had read it. A change of owner or mode changes neither.

**Fix** A file that was not usable is read again every second, and reported once.

**Test** `RotationTest.aFileThatCouldNotBeReadAtFirst…` failed before.

**Cost** None.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
