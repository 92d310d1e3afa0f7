# E19. Letters that must wait close their sender to all other receivers

**Shows** A lobby holds 1 MiB of letters for a cut-off region, and rejects an update that rewards a local player. Letters for a type that the build lacks do the
same. Letters that multiply between two actors stall for good. None of these is listed anywhere.

**Cause** `Affairs.limitEffects` has one room for all receivers, and the sequencer makes a rejection of the lack of room.

**Fix** Not tried yet. Give failing channels a room of their own, and list each letter that has waited for a minute. The third case also needs dead letters that take no room.

**Test** `CloggedSenderTest#lettersForACutOffRegionDoNotGetALobbysOtherUpdatesRejected`, `#lettersForATypeThatTheBuildLacksDoNotCloseTheirSender` and
`#lettersThatMultiplyForAWhileDoNotStallForGood` are expected to fail.
