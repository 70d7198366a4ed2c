# shards-20: an outdated sole survivor takes over as if it were current (open)

**Found by** a tester of the operator's commands, a model.

**How it showed.** One of four servers was down while a file was written. The three others lost their disks and were formatted. The survivor
took its shards over without `varve recover`, nothing reported a loss, and the next file got the lost file's inode number.

**Cause.** Once all servers respond, the latest vote on any disk counts as the map. The survivor's old map lists it as a member, and the
other members are empty.

**Fix.** None. Every disk has the same contents as if the survivor had been current and all servers had lost power at the moment of its
stop. The manual promises that such a cluster restarts by itself from one intact member, so no rule can keep that promise and refuse this
case. The lost changes exist on no disk.

**Test.** Expected to fail: `outdated_sole_survivor_does_not_take_over_by_itself` (`failover`).
