# KN32. A promotion may take over 60 s, and a starved region may choose a far standby

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** A promotion copies what the spare holds 4 MB at a time. No command names a standby. The Kubernetes files lacked a port for a promoted region, and now have one.

**Left to try** Copy side by side, and choose again once round trips have settled.

**Test** None.
