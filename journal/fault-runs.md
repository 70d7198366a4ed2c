# Measuring isolation from a faulty server

## Problem

Every climate job touches every server. With sequential processes, one paused server stops all of them within a
second, and the idle cluster says nothing about whether healthy servers keep working.

## Telling operations apart

Options:

1. Classify by the result: whatever returns quickly avoided the server. Rejected: an operation that is wrongly
   delayed would be filed with those that must wait, so the check could not fail.
2. Ask the client which servers a call waited for. Rejected for the same reason, and a call that has not
   returned has no answer.
3. Predict the servers in the generator, from the layouts and inode numbers in earlier replies (chosen). A process
   always waits for an operation that is predicted to avoid the faulty server, so a wrong delay shows in both
   the rate and the latency.

The exception is a mkdir whose servers the file system picks. It counts as isolated if its path avoids the
faulty server and the reply's layout does too. The mkdirs that first tried the faulty server and were planned
again therefore count as isolated, with their whole delay.

## A slow disk stopped every new job

First run of `slow-disk` (16 servers, 15,000 per second offered): the targets were met, but job starts rose from
563 to 6,308 per second and the isolated share fell to 71%. A server with 200 ms per fsync still sends heartbeats,
so stripe count -1 included it. Every mkdir waited for it, went to the background, and its process started
another. A real job would take 200 to 400 ms to start, and would keep a stripe on that disk.

Fix: a server reports itself slow when six consecutive heartbeats find a log write pending and a latency of 50 ms
or more. Placement leaves such servers out where it has a choice. This narrows "the reachable servers" in the
definition of -1. Two guards keep it from acting on load: one slow fsync is not enough, and nothing is excluded if
more than a quarter of the servers are slow.
