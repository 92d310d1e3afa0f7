# U690. A rejected update reordered a cache that an adapter stores

**Fixed.** No release had it.

**Showed** By reading. An actor holds a subclass of `LinkedHashMap` in access order, through an adapter whose `behavesAsLoaded` is true. An update calls `get` and rejects, and the new order is saved.

**Cause** Only a plain map in access order turned [the write marks](../clean-rejections.md) off. A load was thought to replace any subclass.

**Fix** A subclass turns them off too. So does one in a library of the application's, once it is loaded, and then each rejection costs an undo.

**Test** `WriteMarksTest#soIsOneOfASubclassThatAnAdapterStores`.
