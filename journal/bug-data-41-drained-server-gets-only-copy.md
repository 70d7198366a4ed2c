# data-41: a drained data server got the only copy of new files

**Found by** a tester of the operator's tools, a model.

**Symptom.** While one of three servers was unreachable, files in a directory with one copy were striped over the drained server. Second copies stayed
there too, with nothing to move in `status`. The replacement of that disk lost the first kind.

**Cause.** A client proposes a draining server to reach the default count of copies. The home then applied the directory's lower count to all
proposed servers. No scan followed if only the client had missed the other server.

**Fix.** The proposal marks draining servers, and a stripe takes one only for a copy that it would otherwise lack. Such a layout starts a scan.

**Wrong guess.** The home cannot filter the proposal by its own settings: the creating client computes the same layout without asking.

**Test.** `failed_moves::drained_server_gets_no_only_copy_and_keeps_no_second_one`.
