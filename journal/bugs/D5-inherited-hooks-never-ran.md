# D5. An actor that extended another inherited its fields, but its hooks never ran

**Showed** A dragon that extends a beast had no health, showed no gold, and sent no last letter when it was deleted.

**Cause** The compiler looked for fields in the superclasses, and for hooks only in the class itself.

**Fix** Hooks are inherited, and an override takes one's place. The compiler reports two hooks of one kind, one that it cannot reach in another package,
and a subclass of an expiring class that has no `@Expires` of its own: to guess that could delete actors.

**Test** `InheritedHooksTest`, which failed before the fix, and `CompileErrorsTest`.

**Cost** Those three no longer compile.

**Attacked** By reading: overrides, and superclasses in a jar, whose annotations the compiler does see. Nothing was found.

**Found by** The reviewers of `675720e5`.
