# G10. Outcomes never expired while their actor kept moving

**Showed** An actor moved every 10 minutes, and still had its first outcome after four hours.

**Cause** That of [O4](O4-a-move-makes-an-update-look-young.md).

**Fix** O4's. A single-instance actor's handover also leaves expired outcomes behind.

**Test** `EndlessGrowthTest`, the first case, failed before and passes.

**Cost** O4's.

**Attacked** By reading, with O4. Nothing was found.

**Found by** The reviewers of `675720e5`.
