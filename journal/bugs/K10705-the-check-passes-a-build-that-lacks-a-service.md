# K10705. `tern check` passes a build that lacks a service

**Open.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** A build began to host the matchmaker, and had no provider of `MatchRules`. `tern check` exited with 0. `tern upgrade` stopped a node, which could not start again.

**Cause** `AppScanner.tryAddedValues` tries a type's services only if it has added fields.

**Left to try** No fix was tried. Look for a provider of each service that a constructor takes. Do not make the service, since it may work only on a node.

**Test** `MissingServiceTest#suchABuildIsNotFit` is expected to fail.
