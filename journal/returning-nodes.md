# A node that returns, and a rolling restart

A region should stay 99% on time while a killed node returns, and a rolling restart should fail no call. [Pacing the shards](moving-shards.md) had not
been enough for the first, and at full size the second had failed 3 million calls. This page says what we found in the store. The runs are still under way.
