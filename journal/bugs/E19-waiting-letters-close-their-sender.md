# E19. Letters that must wait close their sender to all other receivers

Partly fixed.

**Showed** A lobby held 1 MiB of letters for a cut-off region, and rejected an update that rewarded a local player. Letters for a type that the build lacks did the
same. Letters that multiply between two actors stall for good. None of these is listed anywhere.

**Cause** `ActorEffects.limitEffects` had one room for all receivers, and the sequencer makes a rejection of the lack of room.

**Fix** A receiver is stalled if six deliveries in a row have failed, or the build lacks its type (`StalledSends`). Up to 512 KiB of what waits for such receivers no longer counts against callers' other updates.
An update that writes to a stalled receiver has the room that it had.
To raise the 2 MiB for incoming letters as well was tried and undone: it let a full hub take more letters for the stalled receiver, which `EffectsTest` caught.

**Left** A receiver is known to be stalled only once it has been written to. So large letters for further receivers of the same cut-off region still take the room of the others.
To close that, a sender would have to know where a receiver lives before it accepts the update. Letters that multiply still stall, since each of the two actors is full for the other.
They could only be set aside as dead letters, which would then have to take no room. No waiting letter is listed. None of these three was tried.

**Test** `CloggedSenderTest#lettersForACutOffRegionDoNotGetALobbysOtherUpdatesRejected` and `#lettersForATypeThatTheBuildLacksDoNotCloseTheirSender` failed without the fix.
`SharedOutboxTest#norDoesItTakeTheRoomOfOtherReceiversOrGetTheirs` shows that the stalled receiver gains nothing.
`CloggedSenderTest#norDoThoseForManyReceiversThere` and `#lettersThatMultiplyForAWhileDoNotStallForGood` are expected to fail.

**Cost** Callers can fill an actor with stalled receivers to 1.5 MiB, which leaves what incoming letters send half the room that it had. The 2 MiB stand. No format changed.

**Attacked** By reading, and nothing new was found. The callers' room never passes the 2 MiB, even if a receiver stops being stalled while another thread orders updates.
Each change to a channel brings the count of stalled bytes up to date, and no letter is dropped or moved.

**Found by** The reviewers of `675720e5`.
