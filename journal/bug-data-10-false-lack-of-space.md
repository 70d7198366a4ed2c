# data-10: false `ENOSPC`, and small files that needed a data server

**Found by** a tester of file contents, a model.

**Symptom.** After 23 restarts, a data server withheld more than its free space. One full server failed writes to inline files. A new file of 6 bytes could not be written without data servers.

**Cause.** Each start added a quarter to the inherited bound of the grants. A new segment kept unit 0 on its servers, also for an inline file. Every write first needed a layout.

**Fix.** The logged bound has no margin while any space is inherited. A segment of an inline file starts at unit 0. A write that stays inline needs no layout.

**Test.** `full_data_disks::restarts_do_not_increase_the_withheld_space`, `inline_files::inline_file_moves_to_other_servers_*` and `new_small_file_needs_no_data_server` (simulator).
