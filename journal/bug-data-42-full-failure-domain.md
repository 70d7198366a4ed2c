# data-42: files that were made beside a full rack kept both copies in the other

**Found by** a tester of the operator's tools, a model.

**Symptom.** `status --check` and fsck passed, also after the space had returned. Stopping the first rack made 8 of 8 files unreadable.

**Cause.** Only a domain with space counted as missing, and the return of space started no scan.

**Fix.** Such a file counts as degraded while another domain is up. While files wait, a server that gains space starts a scan. The cost: a drain
now waits while a full domain leaves files with two copies in one.

**Test.** `failed_moves::copies_count_as_degraded_beside_a_full_domain_and_move_once_it_has_space`. Its first version passed without the fix, because
the workers had not yet heard that the rack was full.
