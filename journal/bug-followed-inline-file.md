# A small log needed a data server once another node followed it

**Found** by a model tester of 0.3.0. With all data servers full, every second append of 9 bytes gave `ENOSPC`. With all down, it waited, and so did the reader.

**Cause.** Contention gives `LeasedForMove`, and the client then had to move the contents to the data servers before it could write.

**Fix.** The client uses that lease as an ordinary one unless the file's servers are connected and grant the space. A repeated shared write still needs the move.

**Open (files-46).** A file that `ftruncate` has extended from 0 counts as stored on the data servers, so its first write needs them. A server that hangs after it has granted the space delays the move as it does any write.

**Test.** `holes::followed_inline_file_needs_no_data_server` in the simulator.

**Cost.** During such an outage, each write beside a reader takes a recall.
