# U2007. A watch never got a field that a deploy had added to its result

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** The actor's node was upgraded first, and gems were bought. The watcher's node was upgraded next, and he resumed from his mark. His last value lacked the gems for good.

**Cause** An old node leaves the fields that it lacks out of the JSON, but the mark stood for all the bytes.

**Fix** A socket's mark ends in a hash of the result's shape. A node with another shape resumes just before that mark, so it gives that value again and no earlier one. A hash of the whole build would repeat every value at every deploy.

**Cost** Eight more characters in each push. A mark from an earlier release has its value repeated once.

**Test** `SocketTest#unlessANodeWithAnotherShapeOfTheResultToldIt`.
