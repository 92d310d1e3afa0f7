# X202. `tern up --app PROJECT` left out the project's libraries

**Showed** The cluster said that it was ready, and the first call that used a library failed. `tern upgrade` and `tern check` refused the project, for a class that was in no jar.

**Cause** Only the project's own jar was taken, and `tern up` did not look for missing classes.

**Fix** The same run of Maven lists the libraries that the project needs at run time, and all but Tern's own are hosted after its jar. `tern up` refuses jars that lack a class, as the other two did.

**Test** `ProjectLibrariesIT`. The planted bug `X202-*` puts the fault back.
