# cli-12: a garbled label, and an ignored write error

**Found by** a model tester of the clients.

**How it showed.** Without a locale, `--label match:Köln` was stored with replacement characters. `statement > /dev/full` exited with 0.

**Cause.** The JVM decodes arguments in the locale's encoding, and `PrintWriter` hides errors.

**Fix.** The launcher selects `C.UTF-8` where the locale is ASCII. For every command, `Main` exits with 2 for an argument that could not be decoded,
and after a failed write.

**Test.** `CommandFaultsIT`: `storesALabelWithoutALocale` and `failsIfStandardOutputIsFull`.
