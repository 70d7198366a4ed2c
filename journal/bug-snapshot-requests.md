# Two wrong answers to `snapshot create`

## A repeated request created a deleted snapshot again

**Found** by a model tester: the first reply is lost, another node deletes the snapshot, and the client sends its request again.

**Cause.** The catalog knew a request's ID only while it had the snapshot.

**Fix** (format 6). The catalog's shard logs the IDs of the last 1,024 deleted snapshots. The repeated request changes nothing, and the call gives `ENOENT`, as for a snapshot that is deleted while it is pending.
The client cannot do it alone: it cannot tell "never created" from "deleted". `Delete` names an ID, so it was already safe to repeat.

**Test.** `repeated_request_does_not_create_a_deleted_snapshot_again`. **Cost.** 10 KiB in each checkpoint of shard 0.

## A false `ENOSPC` just after a disk had regained space

**Found** by the simulator, whose final check had then been given a pause of 200 ms. A review of changed tests listed that.

**Cause.** The shard refused from its peers' last reports, which can precede the request.

**Fix.** It refuses only if a shard is still full two report intervals after the request. The simulator's pause is gone.

**Test.** `snapshot_is_created_directly_after_a_full_disk_has_regained_space`. **Cost.** A true `ENOSPC` takes 200 ms.
