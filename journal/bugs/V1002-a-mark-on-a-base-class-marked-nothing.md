# V1002. `@Survives` on a base class marked nothing

**Fixed.**

**Found by** A test of the core from outside.

**Showed** An actor that extended a marked class compiled without a word. A cut-off region confirmed its purchases, and a promotion lost them.

**Cause** The compiler looked only at the actor's own class and methods, and the mark was not kept in class files. A method that overrode one marked `@Survives` or `@Internal` lost its mark likewise.

**Fix** Both marks are kept in class files, and inherited from every superclass, interface and overridden method. A library must be compiled again for its marks to be seen.
Refusing such code was the other way, but whoever wrote it plainly meant the mark.

**Test** `InheritedMarksTest`.
