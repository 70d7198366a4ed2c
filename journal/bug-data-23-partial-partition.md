# data-23: `fsync` never returned on a node that alone could not reach a data server

**Found by** a tester of the core, a model.

**Symptom.** An append of 128 MiB had no result after 45 s and 2,058 MiB sent.

**Cause.** The writer removed the copy, and the repair worker added it again within a second. Each change raised the epoch, and restarted the batch.

**Fix.** While the file has a writer, the worker adds a copy on the same incarnation of a server again only after 10 s, and then after twice as long. Meanwhile it chooses another server, if there is one.

**Test.** `mirrored_io::slow_writer_that_alone_is_cut_off_from_a_server_completes_its_sync` (simulator), which bounds the changes of the copies.
