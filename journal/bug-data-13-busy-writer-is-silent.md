# data-13: a healthy node with a backlog was declared silent, and others missed its returned writes

**Found by** a tester of the core, a model. A node flushed 4,000 small files over a link of 100 Mbit/s. Another node's `stat` of a file that it had written gave size 0.

**Cause.** The answer to the home's notice joined the end of the client's queue, and the home gave it 1.1 s although the client's other requests kept arriving.

**Fix.** The answer goes to the front of the queue, and each request of the holder restarts the 1.1 s.

**Test.** `writer_whose_requests_keep_arriving_is_not_silent` in the simulator, which covers the second part.
