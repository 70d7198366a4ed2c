# Journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses. The figures are
those of the time; [docs/](../README.md#documentation) has the current ones.

| Area | Entry | Question |
|---|---|---|
| Protocol | [errno-proof](errno-proof.md) | When is an error that rests on two servers true? |
| | [directory-reads](directory-reads.md) | How is a striped directory read at one instant? |
| | [sessions-and-leases](sessions-and-leases.md) | What bounds the reply table, and why do leases need no epoch? |
| | [cluster-growth](cluster-growth.md) | How do processes learn of an added server? |
| | [replication](replication.md) | How does a shard fail over, also from an old disk? |
| | [empty-disks-and-recovery](empty-disks-and-recovery.md) | What may a formatted server assume, and which copy does a recovery take? |
| | [placement](placement.md) | When does a member leave, and where do copies and successors go? |
| | [large-failures](large-failures.md) | How many servers vote, and when is a server slow or flapping? |
| | [slow-server-detection](slow-server-detection.md) | Which server is slow, and which only seems so? |
| | [evacuation](evacuation.md) | How do shards leave a slow server without losing a copy, and when do they return? |
| | [client-caching](client-caching.md) | Which reads can a client answer itself? |
| | [link-counts](link-counts.md) | How do many links to one file commit at once? |
| | [purge](purge.md) | What proves that no node has read a file? |
| Metadata server | [server-runtime](server-runtime.md) | Which threads and connections does a server have? |
| | [update-log](update-log.md) | How is a torn tail told from damage in recycled segments? |
| | [write-back-cache](write-back-cache.md) | How do short-lived keys stay out of RocksDB? |
| | [store](store.md) | How does a checkpoint reach RocksDB? |
| | [host-layer](host-layer.md) | How does one server lead and follow several shards? |
| | [damaged-stores](damaged-stores.md) | How do damaged copies make a whole one, and why does a copy finish? |
| | [rebuilds](rebuilds.md) | Which copy goes first, how does it resume, and how long may a reboot take? |
| | [stored-values](stored-values.md) | How do values of two formats share a store? |
| Clients and data | [client-engine](client-engine.md) | How do the library and the simulator share one client? |
| | [client-overload](client-overload.md) | How do clients wait and renew without adding load, and what does each rule gain? |
| | [requests-per-operation](requests-per-operation.md) | Which of a mount's requests can go, and why does a new empty file take no lease? |
| | [packet-spacing](packet-spacing.md) | When do clients pause between packets, and which waits of a second need no fault? |
| | [client-cost](client-cost.md) | What does a call cost in CPU? |
| | [python](python.md) | How does a script share a mount's client across `fork`? |
| | [file-data](file-data.md) | How are small and large writes made durable? |
| | [mount-kernel-caching](mount-kernel-caching.md) | What may the kernel cache? |
| | [mount-speed](mount-speed.md) | What limits a system call on a mount? |
| | [mount-request-costs](mount-request-costs.md) | Where does the time of `climate` go on mounts? |
| | [coherent-files](coherent-files.md) | Who may buffer or cache a file? |
| | [inode-state-machine](inode-state-machine.md) | When may the mount answer a request, if the kernel applies each reply at any later time? |
| | [kernel-facts](kernel-facts.md) | What happens if a kernel function is renamed, `/proc` is hidden or a thread is delayed? |
| | [limits-of-fuse](limits-of-fuse.md) | Which behaviour of the kernel causes each deviation from POSIX? |
| | [direct-io](direct-io.md) | How does a mount keep the kernel's pages and size right? |
| | [silent-nodes](silent-nodes.md) | What may others do with the file of a node that does not answer? |
| | [eviction-and-credentials](eviction-and-credentials.md) | Where is an eviction stored, what may the evicted node still read, and how do credentials change under load? |
| | [rolling-upgrades](rolling-upgrades.md) | How does `finalize` reach every server, and against which build is an upgrade tested? |
| | [mirrored-io](mirrored-io.md) | How does an open file commit, repeat and refuse its writes? |
| | [file-locks](file-locks.md) | Where do locks live, and who finds a deadlock? |
| | [data-server-index](data-server-index.md) | How does a data server notice damage? |
| | [data-index-damage](data-index-damage.md) | How does a data server survive damage to its own files? |
| | [mirror-repair](mirror-repair.md) | Who records, finds and repairs the copies of a file? |
| | [verification-before-removal](verification-before-removal.md) | When may a shard or a file give up an intact copy? |
| | [hung-data-disks](hung-data-disks.md) | How does a data server tell a hung disk from a busy one? |
| | [shared-write-latency](shared-write-latency.md) | What limits 16 writers of one file? |
| | [cheap-subscriptions](cheap-subscriptions.md) | How do an open, a create and a notice avoid a commit or a read? |
| | [followed-logs](followed-logs.md) | What does `tail -f` cost a writer on another node? |
| | [block-cache](block-cache.md) | Which bytes does a client keep, and what do the kernel's pages cost? |
| | [parallel-copy-writes](parallel-copy-writes.md) | What does the second copy cost a shared write? |
| | [space-grants](space-grants.md) | How does a buffered write get its space? |
| | [mount-permissions](mount-permissions.md) | Who checks permissions on a mount? |
| | [acls](acls.md) | What do POSIX ACLs cost, and who applies them? |
| | [fallocate](fallocate.md) | How are holes counted, found, punched and filled? |
| | [temporary-files](temporary-files.md) | What keeps a file from `O_TMPFILE`, and what frees it? |
| | [xfstests](xfstests.md) | Which generic tests fail, and why? |
| | [mount-moved-directories](mount-moved-directories.md) | What happens to a working directory that another node moves? |
| | [mapped-pages](mapped-pages.md) | How do mappings keep their stores and follow other nodes? |
| | [reads-during-resizing](reads-during-resizing.md) | What does a cached read return while another node changes the size? |
| | [mount-crashes-and-metrics](mount-crashes-and-metrics.md) | Who mounts again after a crash, and what does a mount measure? |
| | [mount-restart](mount-restart.md) | How does a new binary take over a mount under running jobs? |
| | [mount-waiting](mount-waiting.md) | Which calls of a mount wait for a server? |
| | [linux-6.1](linux-6.1.md) | Does the mount work on an older kernel? |
| | [access-without-credentials](access-without-credentials.md) | How do users reach the library? |
| Administration | [command-line](command-line.md) | How do the commands identify processes and retry changes? |
| | [import](import.md) | What may a repeated import skip? |
| | [path-walks](path-walks.md) | How does a cold path take one request, and why does the lookup of a new name stay? |
| | [parallel-tree-walk](parallel-tree-walk.md) | How do `find`, `du` and `rm -r` use all servers? |
| | [fsck](fsck.md) | How are 2 billion files checked under load? |
| | [administrators-manual](administrators-manual.md) | Where are the rules written down, and what did running the runbook show? |
| Correctness | [simulator](simulator.md) | What made the simulator find bugs? |
| | [file-simulation](file-simulation.md) | What does the simulator find in file data? |
| | [byte-level-model](byte-level-model.md) | When is the kernel's file size wrong? |
| | [history-checker](history-checker.md) | How is a linearization found when replies are missing? |
| | [fault-runs](fault-runs.md) | How is isolation from a faulty server measured? |
| | [fault-harness](fault-harness.md) | How do all runs with real processes share their faults? |
| | [independent-check](independent-check.md) | What did a checker written from the manual alone find? |
| | [independent-check-files](independent-check-files.md) | Do file contents, the mount and the commands keep their promises with two copies? |
| | [independent-check-metadata](independent-check-metadata.md) | Do replicas, recovery and upgrades keep every acknowledged change? |
| | [independent-check-0.3.0-features](independent-check-0.3.0-features.md) | Do the features of 0.3.0 and the upgrades keep their promises under faults? |
| | [independent-check-nodes](independent-check-nodes.md) | Do evictions, credentials and a mount's crash lose data or give wrong answers? |
| | [independent-check-0.3.0-core](independent-check-0.3.0-core.md) | Do the library, the socket and mounts keep P1 to P8 under faults, before release 0.3.0? |
| | [independent-check-0.3.0-fixes](independent-check-0.3.0-fixes.md) | Have the last fixes of 0.3.0 caused bugs, or made tests less strict? |
| | [independent-check-0.3.0-repeat](independent-check-0.3.0-repeat.md) | Does the final build of 0.3.0 pass those checks? |
| | [independent-check-slow-servers](independent-check-slow-servers.md) | Do histories stay right while servers stall, are evacuated and fail? |
| | [assumptions](assumptions.md) | Do RocksDB, FUSE, TLS and fsync behave as the code assumes? |
| | [intermittent-failures](intermittent-failures.md) | Why did tests with real processes sometimes fail? |
| | [deterministic-ci](deterministic-ci.md) | Which tests depended on the speed of the machine, and which still do? |
| | [changed-tests](changed-tests.md) | Did a changed test become less strict? |
| | [review-of-changed-tests-0.3.1](review-of-changed-tests-0.3.1.md) | Which tests have the fixes of 0.3.1 made less strict? |
| | [contradictions-of-0.3.0](contradictions-of-0.3.0.md) | Which promises contradicted each other, and which got weaker? |
| | [bugs-found](bugs-found.md) | Which bugs were found, how, and which test covers each? |
| | `bug-ID-name.md`, one file for each later bug | Who found it, how did it show, what caused it, how was it fixed or why is it open, and which test shows it? The ID names the area: `bytes` and `names` on a mount, `commands`, `data` and `files` for contents, `shards` for metadata servers. `B9` is about imports. Entries since 0.3.0 are `bug-name.md`, and have an ID only if the [known issues](../docs/known-issues.md) give one |
| Speed | [roofline](roofline.md) | What does the hardware allow? |
| | [baseline](baseline.md) | How fast was the first complete version? |
| | [server-speed](server-speed.md) | Why is the rate half the target, and where does the tail come from? |
| | [round-trips](round-trips.md) | Which requests can a job do without? |
| | [small-files](small-files.md) | What does a small file cost, and up to which size does its inode hold it? |
| | [trade-offs](trade-offs.md) | Would another design of commit or storage be faster? |
| | [cephfs-comparison](cephfs-comparison.md) | How much faster is Varve than CephFS on one machine? |
| | [load-generator](load-generator.md) | How does one machine stand for 40,000 processes? |
| | [event-loop](event-loop.md) | Does an event loop without pauses raise the rate, and what causes the tail? |
| | [scale](scale.md) | What changed on separate machines? |
| | [cost-of-shards](cost-of-shards.md) | Why were four shards per server slower than one? |
| | [state-machine-speed](state-machine-speed.md) | What does a change cost in the state machines? |
| | [lab-run](lab-run.md) | Do 3,000 clients get 60,000 operations per second? |
| | [where-the-time-goes](where-the-time-goes.md) | What do 3,000 mounts on 2 billion files wait for? |
| | [full-size-0.3.0](full-size-0.3.0.md) | Does 0.3.0 hold that size through faults, and does it scale to 64 servers? |
| | [full-size-0.3.1](full-size-0.3.1.md) | Do snapshots, a quota, a backup and a purge finish beside that load? |
| | [leader-change](leader-change.md) | Where does the time go when a shard changes its leader under load? |
| | [admission](admission.md) | What keeps overload from becoming a collapse? |
| | [overload-rate-0.3.0](overload-rate-0.3.0.md) | Why did the check of 0.3.0 miss its limits on the rate under overload, and on waits for a server without clients? |
| | [direct-acknowledgements](direct-acknowledgements.md) | What do six hops instead of eight gain? |
| | [contended-keys](contended-keys.md) | How do many changes of one name wait? |
| | [removal-batches](removal-batches.md) | How does `rm -r` check its path once per batch? |
| | [profile-guided-build](profile-guided-build.md) | What does a profile gain, and how does it stay valid? |
| | [comparison-with-format-4](comparison-with-format-4.md) | What became faster or slower since 613eebc? |
| | [late-votes](late-votes.md) | How do the appends of a change overlap without weakening failure isolation? |
| | [commit-quorums](commit-quorums.md) | Why does a commit still wait for a slow follower? |
| | [commit-packets](commit-packets.md) | What does a commit gain if only the packets to peers are paced? |
| | [latency-against-0.3.0](latency-against-0.3.0.md) | What do the latency changes gain together, and what is unmeasured? |
| | [commit-tail](commit-tail.md) | What sets the p99 of `climate`, and which pacing is best? |
| | [frames-and-acknowledgements](frames-and-acknowledgements.md) | What do shared frames and delayed TCP acknowledgements save? |
| | [comparison-with-0.1](comparison-with-0.1.md) | What became faster or slower since 0.1, and what do three replicas cost? |
| | [comparison-with-format-2](comparison-with-format-2.md) | What do the defaults of format 3 cost on one machine? |
| | [release-0.3.0-figures](release-0.3.0-figures.md), [figures-before-0.3.0](figures-before-0.3.0.md) | Which targets does 0.3.0 meet, and what did earlier versions reach? |
| | [cost-of-0.3.1-fixes](cost-of-0.3.1-fixes.md) | What became slower with the fixes of 0.3.1? |
| | [cost-of-later-0.3.1-fixes](cost-of-later-0.3.1-fixes.md) | What do the later fixes of 0.3.1 cost on mounts, in the library and in a failover? |
| | [performance](figures-0.1/performance.md), [scale](figures-0.1/scale.md), [fault-tolerance](figures-0.1/fault-tolerance.md) | What were the figures of 0.1? |
| Format 5 | [format-5](format-5.md) | What does the format hold for rolling upgrades, and how do old disks open? |
| | [snapshots](snapshots.md), [snapshot-contents](snapshot-contents.md) | How does a snapshot keep names and contents? |
| | [quotas](quotas.md) | How is usage counted and limited? |
| | [immutable-inodes](immutable-inodes.md) | How is `chattr +i` enforced? |
| | [review-of-changed-tests](review-of-changed-tests.md), [strict-simulator-checks](strict-simulator-checks.md) | Which tests had become less strict? |
| | [test-cycle](test-cycle.md) | Where does the time of CI go? |
| | [short-manual](short-manual.md) | Where does each kind of fact belong, and which examples were wrong? |
| | [client-layers](client-layers.md) | What belongs in the client library, and which names changed? |
| | [cached-handles](cached-handles.md) | When may the kernel keep a file's pages? |
| | [cost-of-format-5-fixes](cost-of-format-5-fixes.md) | What became faster or slower with these fixes? |
| | Checks of the [servers](independent-check-servers.md), the [mount's writes](independent-check-mount-writes.md), [coherence](independent-check-coherence.md), of [snapshots, quotas and backups](independent-check-features.md), and of [purges, ACLs and partial clones](independent-check-sharing.md) | What did independent testers find? |
