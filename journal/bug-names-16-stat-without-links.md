# `stat` of a name that always existed gave a link count of 0

- **Found by** a tester of the clients, a model: 5% of the calls, while another node replaced the file in a loop.
- **Cause.** `stat` is a LOOKUP and a GETATTR. The mount answered from the lookup only if the inode no longer existed, but a replaced file that awaits reclamation does.
- **Fix.** That reply has the link count and change time of the lookup. Its size stays current, because the file may be mapped.
  A mount that cannot trace the caller still gives 0, as a local file system can: an `O_PATH` open and
  a later `fstat` send the same two requests.
- **Test.** `stat_of_a_name_that_is_being_replaced_has_a_link` in `crates/varve-cli/tests/mount/name_races.rs`.
