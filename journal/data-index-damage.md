# Damage to a data server's index and journal

## Problem

One changed bit in the index's write-ahead log stopped the server for good, and its start deleted that log. RocksDB had silently
opened an older state, for which the journal was already recycled. A bad table footer, manifest, journal batch or `incarnations`
record stopped it too, and a bad data block did at the next compaction. In each case all objects were intact.

## The index

| Option | One bad bit costs | Verdict |
|---|---|---|
| Flush checkpoints without the log | A data block's objects, but a footer or the manifest costs a whole table or everything. Keys are hashed, so a recent table hides nearly all keys in older ones | Needed, not enough |
| Recompute lost rows from the objects | Reading the whole disk. The epoch is lost, so an old truncation would be applied again, and uncommitted bytes would appear in holes | Wrong answers |
| A file of checksums beside each object | That object | Twice the inodes, and a second file creation for each small file |
| Store the index twice | Nothing | Chosen: 0.1% more space, and a second flush for each checkpoint |

Each write carries a sequence number, because RocksDB also accepts a manifest that lacks its last record. The copy with the lower
number is rebuilt. A rebuild proceeds in steps between checkpoints, which write to the new copy too.

An object's row directly precedes the rows of its units, so a range that is unreadable in both copies is dropped as whole objects. A
missing unit row would read as a hole. The first design dropped such objects while the server ran. That was wrong: a later checkpoint
could store the object's row from memory, without its older units. Rows are now dropped only at a start, before the replay.

## The journal

A replay skips a damaged batch, and does not know whose records it held. Each record names the position of its object's previous
one, so a later record reveals the gap. If none follows, the inode has a higher disk version than the object's row. The first case
leaves rows that describe no real state, so a copy that rejoins is emptied. In the second, its stamps are still valid.

The checkpoint holds the log's header. A damaged header is therefore rewritten, and a new log ID empties a damaged log without needing
space. Positions continue from an offset, since disk versions must keep growing.

Writing each record twice would reduce the loss from an object to a block, but doubles the journal's bytes for small writes. A
checkpoint every 30 s and at each stop limits the exposure instead, and a second copy of the file covers the rest.

In 400 seeds with one changed bit in the journal of a killed server, no seed lost more than one object or read a wrong byte.

The simulator then found two failed starts. The new log's ID was the old one plus 1, and the ID salts header checksums by XOR, so the
one fragment with a changed lowest checksum bit was valid in the new log. And a replay wrote bytes that a later record truncated,
into space that other objects had taken since. It now omits them.
