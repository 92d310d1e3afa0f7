# U152. `tern call` changed keys and arguments

**Showed** The idempotency keys `gift-rené` and `gift-renè` met, so an update was confirmed and never ran. With `LC_ALL=C`, `zoë` became another actor. The argument `@@ana` was stored as `@ana`.

**Found by** a tester, on real processes.

**Cause** The JDK's HTTP client sends `?` for what is not ASCII in a header. The JVM puts U+FFFD for what its locale cannot decode. The parser took `@` to name a file of arguments.

**Fix** Such a key is refused. So is any argument, of any command, that holds U+FFFD. An `@` is text.

**Test** The three cases of `ArgumentsTest` fail without the fix. The script that found it passed afterwards.

**Cost** `tern call` cannot repeat a key that is not ASCII. Use HTTP for that.

**Attacked on real processes** Arguments with `@`, `${HOME}` or an emoji were stored as given, and a key with `é`, or `zoë` under `LC_ALL=C`, was refused. But an idempotency key lost the blanks at its ends, so an update with `"k "` after one with `"k"` was confirmed and never ran.

Such a key is now refused too, and the new cases of `ArgumentsTest` failed before.
