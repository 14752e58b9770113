# stop-14: parallel listings of a large feed exhausted the heap

**Found by** a model tester of the core. With one feed of 1,021 reservations with the largest labels, 60 parallel listings stopped the leader.

**Cause.** The limit on listings counted calls. Each kept the decoded feed between its chunks. A feed is also one chunk of several megabytes, whose buffer never shrank.

**Options.** Loading the feed again for each chunk would take quadratic time.

**Fix.** The cache keeps only the IDs and times that the derived lists need. One caller's chunks are encoded in turn, and only while less than 8 MiB of them is unsent.

The first version still failed for feeds, because a listing that waited for its turn retained its last chunk.

**Cost.** A customer's unread listing of large feeds delays that customer's other listings until its write timeout.

**Test.** `acceptance/test_large_listings.py`, in which the node exited before the fix.
