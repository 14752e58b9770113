# guard-7: an unusual `/proc/stat` stopped the leader

**Found by** a model tester of the libraries. A counter above 2^63, or an empty file, ended the process.

**Cause.** `ProcessorLoad` parsed the counters as signed numbers on the state thread, and caught only I/O errors.

**Fix.** It parses them as unsigned, limits the result to 0 to 100%, and keeps the last sample if a file is malformed.

**Cost.** None.

**Test.** `ProcessorLoadTest.unusualFilesMeanNoLoad`.
