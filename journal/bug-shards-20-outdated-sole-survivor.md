# shards-20: an outdated sole survivor took over as if it were current

**Found by** a tester of the operator's commands, a model.

**How it showed.** One of four servers was down while a file was written. The three others lost their disks and were formatted. The survivor
took its shards over without `varve recover`, nothing reported a loss, and the next file got the lost file's inode number.

**Cause.** Once all servers respond, the latest vote on any disk counts as the map. The survivor's old map lists it as a member, and the
other members are empty.

**Fix.** The disks look the same as if the survivor had been current, so both cases now wait for the operator. A ballot that finds votes on fewer
than half of the voters marks each entry as *unconfirmed*: it raises the epoch and voids the members' incarnations, which needs no new field.
A takeover then needs every member with its disk, because a later leader would have been one of them and would have stored a later map.
`varve recover` treats the other shards' copies as lacking changes. It used to need one running shard for that; now the copies roll back
together, each skips 2^42 of its own sequence numbers, and they then fence the shards that restart empty.

The cost: a cluster that loses most voters' disks no longer restarts by itself from current copies, and its recovery aborts the transactions
whose outcome no copy had logged.

**Test.** `outdated_sole_survivor_does_not_take_over_by_itself` (`failover`). In `varve-replica`: `outdated_sole_survivor_waits_for_a_recovery`
and `group_with_all_its_members_intact_survives_the_loss_of_most_votes`. Three tests of `lost_disks.rs` and `lose_disks` of the administration
seeds expected the takeover. They now require the wait, and then a recovery that loses no record.
