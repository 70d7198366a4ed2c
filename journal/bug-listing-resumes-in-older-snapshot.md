# A resumable listing continued in an older snapshot

**Found by** a model tester (core/1).

**Symptom.** A reader that paused for over 60 s, beside an older reader of the directory, omitted lasting names and returned removed ones: 6 of 10 listings on 0.3.0.

**Cause.** `find_replacement` took a snapshot with a higher version for a newer one. A version is a wrapping sum of hashes, so it has no order.

**Fix.** A shard remembers the IDs of its last 16,384 evicted snapshots, which come from a counter. A substitute must have a higher ID. Without such a record, as after
an expiry or a restart, the reader gets `ESTALE` and takes a new snapshot. No format changes.

**Rejected.** With no substitutes at all, readers of a changing directory evict each other's snapshots, which `resumable_listings_share_a_snapshot_instead_of_evicting_each_other` forbids.

**Also checked.** The client adds pages to a cached stripe of the requested version. While that lease is valid no newer snapshot exists, so only an older substitute
could spoil it. The other uses of a stripe's version compare it for equality.

**Test.** `resumable_listing_never_continues_in_an_older_snapshot`, after an expiry and after an eviction.

**Cost.** At most 400 KB per shard, and one more `OpenListing` after an expiry.
