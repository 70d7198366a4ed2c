# Histories under faults and slow servers

A model tester who had not written the code recorded what two mounts and Python's saved requests sent and got back, and checked the record with an earlier tester's checker. That checker rejected 7 of 7 altered records.
Servers stalled from 30 ms of 100 to 250 ms of 1,000: one steadily, in rotation, and two at once. The builds had assertions, and the machine had a load average of 100 to 250.

| Commit | Servers | Seconds per run | Events | Evacuations | Kill | Power | Pause | Partition | Reset | Old disk | Empty disk | All servers |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cf4c367f | 4, 6, 6, 16 | 300 to 360 | 165,149 | 25 | 13 | 7 | 15 | 15 | 11 | 9 | 13 | 8 |
| dd3ffbb8 | 4, 6, 16 | 240 | 104,948 | 11 | 12 | 4 | 6 | 8 | 8 | 4 | 7 | 2 |

**There was no violation, and fsck was clean.** The longest change took 5.1 s. Power cuts dropped unsynced writes in one run per commit, and were SIGKILL in the others. Two further runs were starved of CPU time and never evacuated a server, so they do not count.
Neither commit has the [divided period](commit-packets.md), which acts only at a round trip of 2 ms or more.

The tester found four bugs of availability: three of the [evacuation](evacuation.md), and timeouts that never expire on a server that pauses repeatedly.
Nothing broke in a drain, a removal, a recovery, a rolling restart, full disks or the loss of seven of 16 servers during an evacuation, nor in the upgrade from 0.3.0 or in 34 rounds of two broken links.

## Leads

- A broken link between an evacuated server and a healthy one with a higher index makes the healthy one give up its shards.
- Rounds of broken links left some shards with one copy.
- Four surplus stores remained just after two runs, and may only have awaited their deletion.
