# A902. One reminder in a zone that the JVM lacks stopped the reminders of its whole shard

**Fixed.**

**Found by** A test from outside of what surrounds Tern: clocks, zones and JVMs.

**Showed** One player had a daily reminder in America/Coyhaique, and the node went back to a JDK from before that zone. His shard failed again and again, and 6 of 5,000 other actors' reminders did not fire.

**Cause** `RecurrenceCodec` looked the zone up while the header was read. Whatever is thrown there costs the shard its epoch, and the next one rang the same alarm first.

**Fix** The header is read, and written back with the zone's name. The actor is served, moved and backed up as ever. Only that reminder waits, like one whose method the build lacks, and the log says so once for each zone.
To fire it by the zone's last known offset would be right until the clocks changed, and could then fire twice in a day.

Nothing else in a header depends on the JVM. One whose bytes are damaged still fails its shard.

**Cost** An actor whose reminder waits is saved every few seconds.

**Test** `UnknownZoneTest`.
