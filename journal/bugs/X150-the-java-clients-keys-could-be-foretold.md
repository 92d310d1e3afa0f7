# X150. A player could foretell a Java client's minted keys

**Showed** From one key of `TernClient.mintKey()`, the next 20 on that thread were foretold.

**Found by** a tester, on real processes.

**Cause** [X5](X5-a-player-foretells-a-tasks-dice.md)'s fix missed the client, which drew from `ThreadLocalRandom`.

**Fix** It draws from a `SecureRandom`.

**Test** `SecurityIT#aClientsMintedKeysDoNotForetellTheNext` fails without the fix. The script that found it passed afterwards.

**Cost** Minting is slower. That was not measured.

**Attacked** A Java client minted 100,000 keys, all different, and a real node served one of them. That they cannot be foretold was checked only by reading: all that is random in them comes from the `SecureRandom`.
