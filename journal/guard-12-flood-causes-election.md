# guard-12: a flood of open streams causes an election on the native image (open)

**Found by** a run of `image-acceptance`, in which `FloodTest.test_open_streams` saw one election, with a token. Alone on the image, three at a time, the test then failed 5 of 18 runs, whose messages were not read.

**Cause.** Unknown. Nobody has checked whether `adc90eb` has it. No fix was tried.

**Test.** That test reports this election as an expected failure, only with a token and on the image. The checks that follow the election's are then skipped. Remove the exemption with the fix.
