# Each side of a partition used the whole remainder of a quota

**Found by** reading, and documented as an exception. With one replica, both sides serve, and each counted only the other's last known usage.

**Fix.** Half of the shards or fewer use only their share of what remained when they first needed it. The first of them sends that amount to the others (format 6).
Otherwise each later shard would take a share of the rest, and eight of sixteen would use nearly all. With replicas, only the side with the quorum serves.

| Rejected option | Why |
|---|---|
| Each side gets its share | It is exact, but with one of four servers down, jobs get `EDQUOT` with a quarter of the remainder left |
| A minority may not grow | Calls on healthy servers must continue |
| A share of the limit, which needs no state | A side that already has more than its share could not grow at all |

**What remains.** Unequal sides exceed the limit by the smaller side's share. A shard's knowledge of the others' usage can be old, or missing after its start.

**Cost.** With one replica and at least half of the shards down, `EDQUOT` comes early by their share.

**Test.** `half_of_the_shards_use_half_of_the_remainder_during_a_partition`.
