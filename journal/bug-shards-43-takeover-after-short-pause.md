# shards-43: a pause below the failure timeout could change a leader

**Found by** simulator seed 1000001108030 at 8318f3ed.

**Symptom.** A leader paused for 500 ms, and served again. Its follower took over 36 ms later, during the final checks. Nothing was lost.

**Cause.** The resumed server sent a heartbeat before it had read the frames of all its peers, so the heartbeat omitted the follower from the servers that it hears.
The follower takes over from a leader that has not heard it for 500 ms, and counted that time from the last heartbeat before the pause.

**Wrong guess.** The pause had reached the failure timeout, so the takeover looked legitimate and the simulator's check too strict. But a peer counts as unheard after 300 ms, and heartbeats are 100 ms apart.
With default settings, a pause of 390 ms was enough.

| Option | Verdict |
|---|---|
| Allow a takeover in the final checks | It hides needless failovers |
| The paused server reports the peers that it heard before the pause | It would also trust their old reports when it removes members |
| Count from the first heartbeat that omits the follower | A failover after a one-way partition takes 100 ms longer |
| Count from one heartbeat interval before that | Chosen. Nothing changes while heartbeats arrive on time |

**Test.** `leader_changes::pause_below_the_failure_timeout_changes_no_leader` (`varve-sim`), which failed at the fourth of its 20 delays. The seed passes on 8318f3ed with this change alone.
