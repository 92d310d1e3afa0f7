# The launcher and the build

**Running nodes must keep their jars.** A JVM loads classes lazily, so a rebuild in `target/` breaks a cluster
that is up, much later and obscurely. Tests also start clusters while Maven is at work in the same tree. So
`./tern` hashes the sources, builds a copy of them, and renames the jars into `.tern/builds/<hash>`, which never
changes again. Content decides staleness, not times, so switching back to a branch costs no build. The price is
that every build is a full one: 8 s when first measured, on a busy 32-core machine, with few modules filled in.

**Maven may run on Java 17.** The toolchains plugin discovers a JDK 25, and the compiler and tests fork onto it.
The formatter cannot follow: Spotless runs it inside Maven, and it parses with the javac that it runs on. So on
an older Java the build calls `./tern format --check`, which starts Spotless on the newer one. Skipping the check
there was the alternative, and would have made `mvn verify` mean two different things.

Spotless 3.11.0 failed with google-java-format 1.37.0 ("unable to format") and works with 1.35.0.

**Lint.** Error Prone's warnings fail the build. The checks that are off are named in `pom.xml`, with the reason.
`-Dquick` skips Error Prone and the formatter's check.
