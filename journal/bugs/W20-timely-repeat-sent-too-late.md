# W20. A key that was repeated in time was sent too late, and applied twice

**Showed.** A patient Java client repeated a key just within its 15 minutes, and was cut off for 11 more. The log was `[0, 1,
2, 1]`. The TypeScript client sent such a repeat whenever it next had a socket.

**Cause.** W11's limit counted from the call. A call with a key may be a repeat, whose outcome has only 5 of its 20 minutes
left.

**Fix.** `CallerSettings` cuts any deadline to 3 minutes. The TypeScript client sends a call whose key the application gave
only in its first 3 minutes.

**Test.** `PatientClientTest.norIsAKeyThatIsRepeatedJustInTime` and "a key that was given may be a repeat…" in
`scripted.test.ts` failed without the fix.

**Cost.** A Java call gives up after 3 minutes. A TypeScript call with a given key fails if it was offline for that long,
whatever its `timeoutMs`.

**Attacked.** By reading: the deadline of each Java setting, and a given key in TypeScript. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [W11](W11-patient-client-applied-twice.md).
