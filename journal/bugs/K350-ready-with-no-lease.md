# K350. A host with no lease called itself ready for tentative calls

**Showed** With one node of three dead and another restarted after a power cut, the third refused all of 30 tentative updates, and answered 200 to `/readyz?tentative=true`.

**Cause** Readiness asked only whether the host heard any other node. A restarted node is heard, but backs no lease until an assignment names it, and that takes the store.

**Fix** A host is also unready once it has had no lease for 3 s. Our first fix went by the last renewal, and the test showed that it missed a follower: a coordinator with no lease still passes on ones that are over.

**Test** `UnleasedHostTest`.
