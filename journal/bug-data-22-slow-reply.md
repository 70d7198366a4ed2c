# data-22: reads never completed once a reply took 5 s

**Found by** a tester of the core, a model.

**Symptom.** With 100 readers behind 40 Mbit/s, 99 failed at their timeout, while the servers sent 973 MiB.

**Cause.** Only a complete frame counted as a sign of life, and heartbeats wait behind a reply. The client closed the connection and asked again.

**Fix.** Each 8 KiB that arrive count. A read goes to a second copy early only while the client receives no such bytes. A tester of the fix of files-27 had found that
its unconditional second read fetched 711 MiB instead of 270 on a busy link.

**Test.** `connections::read_completes_although_its_reply_takes_longer_than_the_silence_timeout` (`data` suite).
