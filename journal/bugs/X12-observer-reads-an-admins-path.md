# X12. An observer could list the senders of dead letters

**Showed.** `GET /v1/admin%2Fletters` got 200, where `/v1/admin/letters` got 403.

**Cause.** `Clearance` judged the decoded segments, and `Router` joined them with slashes and matched the text.

**Fix.** A slash within a segment stays escaped in that text, so such a path is unknown.

**Test.** `HttpServerTest.anEscapedSlashSeparatesNoSegments`, which fails without the fix.
The first case passes when rerun.

**Cost.** None.

**Attacked.** By reading: every route now matches whole segments, or text in which their slashes are escaped. Nothing found.

**Found by** The reviewers of `675720e5`.
