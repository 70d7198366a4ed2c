# data-2: a delayed create kept a layout from before `remove-data-server` or `set-data-replicas`

**Found by** a tester of the operator's tools, a model.

**Symptom.** A node was cut off during the command. Its pending creates then put a file's only copy on the removed server, or kept one copy of two.
`status --check` succeeded.

**Cause.** The client chose the servers, and nothing checked the choice when it arrived. The workers scanned twice, and never again.

**Fix.** Each repair worker gives its shard the data settings before it scans, and the shard refuses a proposal that contradicts them (`ESTALE`).
A create is then repeated without a layout, and the first flush chooses again. So a layout precedes the scan or follows the settings.
A removed server gets no new copy, `remove-data-server` waits for a scan after the removal, a copy on a removed server counts as missing,
and a shard that has not scanned is a problem for `status`.

**Considered.** Comparing only versions of the settings is not enough: a client takes the copy count from its newest status, and each server's
mode from that server's own, which may be older. The version only lets a client that is ahead of the shard pass.

**Second fix.** A tester of the fix, a model, showed that a restarted shard accepted any layout until its worker had reached a data server. The shard now logs the settings, and the worker starts from them.
Refusing all layouts until most data servers answer would have stopped writes after the loss of one of two.

**Test.** `layouts_from_before_a_removal_or_a_new_copy_count_are_refused` and `shard_that_has_reached_no_data_server_refuses_a_removed_one` (`data` suite).
