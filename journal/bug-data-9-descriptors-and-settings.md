# data-9: data servers failed at their open-file limit, and spread damaged settings

**Found by** testers of limits and of file contents, both models.

**Symptom.** With a limit of 1,024 and many connections, writes were discarded and servers exited. One flipped bit made the copy count 6 on all servers, and stopped all repair.
A server did not start without `incarnations`.

**Cause.** 512 threads could each open an object, with 128 descriptors in reserve. `settings.toml` had no checksum.

**Fix.** The running requests and the index's open tables are bounded by the reserve. The settings have a checksum, which a file of an earlier version gets at the next start, and
an invalid count is ignored. A missing `incarnations` is created.

**Test.** `connections::writes_succeed_while_connections_fill_the_open_file_limit`, `mirroring::redundancy::damaged_settings_*` and `server_starts_without_*` (`data` suite).
