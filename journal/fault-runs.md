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

## Mistakes in the generator

| Mistake | Symptom | Fix |
|---|---|---|
| A slow mkdir went to the background, and its process started another job, whose first operation is a mkdir. | In the 0.6 s before a paused server was noticed, every process looped on mkdir, and job starts then ran at 23,600 per second instead of 2,400. On a busy machine the loop started without any fault and sustained itself: 52,000 job starts per second in the baseline, with p99 at 4.7 s. | A process waits for a mkdir whose path is isolated, and nothing goes to the background before the first fault. |
| Latency was grouped by completion time. | Operations from the first second were counted in the p99 after it. | It is grouped by scheduled time. |
| The p99 target was only relative. | An overloaded baseline of 4.7 s "met" it with 6.6 s. | The baseline has its own target of 20 ms. |
| A job's run was purged while a stat of it continued in the background. | `ENOENT` reported as a wrong answer, in `every_fault_scenario_ends_with_correct_answers`. | A run joins the purge queue only when its job has ended. |
| The log comparison read the logs only between crashes. | Servers had recycled the segments of the set-up, which looked like a damaged log. | A thread follows the logs every 400 ms, and a gap is reported as such. |
| Recovery after a restart required every later half second to reach 90%. | A restart that was back in 0.3 s was reported as 5 s, because of one dip on a shared machine. | Two figures: the time of recovery, and the lowest second after it. |
