# Performance of 0.1

This was a page of the manual at 5b4a1df, which had no replicas. [Performance](../../docs/performance.md) has the current figures.

This page covers metadata on one machine. [Scale](scale.md) has the figures for separate machines, [Data](../file-data.md#figures-before-030) those
for file contents, and [Mount](../../docs/mount.md) those for system calls.

## Method

The machine is a KVM guest with 32 virtual AMD EPYC cores, 125 GiB of memory, Debian 12 and ext4 on one virtual disk, where an
fdatasync takes 0.2 ms. The metadata servers, 16 unless stated, and the load generator share it. Settings are the defaults: one process per
server, TLS on every connection, and an fsync on every participant before the reply. The generator checks every answer.

An operation is *cross-server* if it committed on two or more servers. At a fixed offered rate, latency counts from the time at
which an operation was due. [Benchmarks](../../docs/benchmarks.md) defines the workloads.

```sh
cargo build --release
target/release/varve cluster start --dir cluster --metadata-servers 16 --data-servers 0
export VARVE_CONFIG=cluster/cluster.toml
scripts/measure-performance                      # 20 million files, each workload, fsck
scripts/measure-performance link climate=300000  # selected parts; =RATE fixes the offered rate
scripts/measure-performance curve | scripts/plot-throughput > throughput.svg
```

The scripts need `jq` and `gnuplot`. Without a rate, a workload runs in a closed loop and then at half the rate that it reached.

## CPU pinning

On one machine, the scheduler causes most of the latency tail. `varve cluster start` therefore runs each server with
`varve mds --pin-event-loop`: the event loop takes a CPU that no other pinned Varve thread has, and checkpoints and compaction use
the last eighth of the CPUs, at least two. The threads of `varve bench` take CPUs in the same way. A thread that finds none stays unpinned.

A server that you start yourself does not pin by default. Give it the option if the machine runs several servers, unless they are in
separate network namespaces with common CPUs: they would all take the same one.

## Throughput

The targets are rates at a fixed offered rate with a p99 of at most 20 ms. **Only `rename-tree` meets its target.** Cells list three
runs of these commands, each on a new cluster, with 64 clients. No run had a wrong answer, and fsck was clean after each.

```sh
export THREADS=12
DURATION=8 scripts/measure-performance populate climate=closed
PROCESSES=3072 CLIMATE_DURATION=30 scripts/measure-performance climate=160000
PROCESSES=6144 DURATION=3 scripts/measure-performance striped-mkdir=100000 rename-tree=120000 link=400000 \
    create=1200000 create-shared=800000 stat=2000000 fsck
```

| Workload | Target, per second | Fixed rate, per second | p99, ms |
|---|---|---|---|
| `climate`, cross-server operations | 600,000 | 160,000 | 14.8, 16.3, 15.9 |
| `striped-mkdir` | 150,000 | 100,000 | 10.6, 10.5, 9.5 |
| `rename-tree` | 120,000 | 120,000 | 12.9, 6.6, 9.5 |
| `link` | 800,000 | 400,000 | 20.1, 16.5, 16.1 |
| `create` | 1,500,000 | 1,200,000 | 12.4, 8.7, 9.6 |
| `create-shared` | 1,500,000 | 800,000 | 12.7, 16.6, 9.2 |
| `stat` | 3,000,000 | 2,000,000 | 8.8, 7.3, 7.8 |

| Closed loop, 12,288 processes | Thousands per second | Cross-server p99, ms |
|---|---|---|
| `populate`, 20 million files, all operations | 1,379, 1,341, 1,436 | 29, 29, 29 |
| `climate`, cross-server operations | 337, 346, 344 | 42, 41, 40 |

The host matters as much as the code. The virtual CPUs together waited for less than 0.02 cores, except for 0.15 in the first run of the workloads
after `climate`, which are from another host.
On a *busy* host, where they waited for 0.8 to 2.4 cores, an earlier version's `climate` had a p99 of 40 to 74 ms at the same fixed rate.
[The journal](../server-speed.md) has those runs, and each change's own effect.

### Not repeated on the current version

These figures are from the earlier version on the busy host, with at least 20 million files. fsck was clean after the last run.

| Closed loop (`=closed`), three runs of 4 s | Thousands per second | p99, ms |
|---|---|---|
| `striped-mkdir` | 159, 151, 196 | 45, 38, 24 |
| `rename-tree` | 110, 135, 167 | 50, 42, 28 |
| `link` | 449, 492, 602 | 58, 55, 40 |
| `create` | 1,226, 1,315, 1,207 | 28, 28, 38 |
| `create-shared` | 992, 1,274, 1,445 | 39, 25, 21 |
| `stat`, with `THREADS=16` | 2,358, 2,442, 3,062 | 24, 22, 14 |

![p99 of climate against its offered rate](images/throughput.svg)

The plot is one run of `PROCESSES=4096 scripts/measure-performance curve=300000`, while the virtual CPUs waited most. It omits the
last point, at which 188,000 of 300,000 per second completed.

| Part | Target | Result of one run |
|---|---|---|
| `lab`: `climate` at 60,000/s with 40,000 processes, 1,000 clients and 5 reads per update | p99 8 ms and p99.9 20 ms, for each type | **Missed**: the rate holds, but the worst type has 260 and 324 ms |
| `stat-storm`: 256 processes stat the directory of `create-shared` | The writers lose at most 20% | 0.3%; the worst p99 is 317 ms |
| `overload`: `climate` with 24,576 and 49,152 processes | Flat throughput, bounded memory | 425,000 and 389,000 per second; at most 796 MiB per server |

## Many clients

With thousands of clients, each reply has its own packet, and sending it costs more than its request. A server with 4 or more cores therefore
encrypts and sends replies on `write` threads, when at least 8 clients have a reply in one iteration of the event loop. It has one such
thread with 4 cores, two with 6, and three with 8 or more. `varve mds --cores N` sets the core count, which is by default the machine's.
`varve cluster start` sets it to the cores divided by the metadata servers, so 16 servers on 32 cores have no `write` threads.

Each run below began with an empty cluster, had no wrong answer, and ended with a clean fsck.

### 3,000 clients on 4 servers

A quarter of the lab's cluster and of its load, so that each server has 8 cores and about 34,000 operations per second.

```sh
varve bench climate --clients 3000 --processes 6000 --threads 8 --reads-per-update 5 --rate 13500 --warm-up 4 --duration 15
```

| Three alternating runs | Completed cross-server operations per second | Their p99, ms |
|---|---|---|
| With `write` threads | 13,502, 13,499, 13,503 | 8.9, 9.0, 9.0 |
| The version before them | 13,494, 13,500, 13,526 | 189, 158, 164 |

### 3,000 clients on 16 servers

All of the lab's 40,000 processes and 3,000 clients. Three generators run at once, each with a third of the rate:

```sh
varve bench climate --clients 1000 --processes 13334 --threads 4 --reads-per-update 5 --duration 10 \
    --rate "$RATE" --start-at "$START" --json > generator-1.json
varve bench merge generator-*.json
```

| Cross-server operations per second, offered and completed | All operations per second | Cross-server p99 of six runs, ms | Median |
|---|---|---|---|
| 10,000 | 84,000 | 14.1, 14.5, 21.5, 14.0, 29.2, 14.3 | 14 |
| 20,000 | 166,000 | 47.4, 20.2, 16.8, 29.1, 31.2, 19.6 | 25 |
| 30,000 | 248,000 | 45.3, 22.0, 28.3, 88.6, 28.7, 38.1 | 33 |

Only 10,000 per second has a median p99 within 20 ms, and **no rate met that limit in every run**; the lab needs 60,000. The servers had no
`write` threads and shared the machine with the generators. The virtual CPUs waited for 0.3 cores in the first three runs, and for 0.5 to 0.7 in the others.

### A burst of 300,000 mkdirs

On 16 servers, `varve bench job-start --processes 300000 --clients 32 --threads 8` makes 300,000 striped directories at one instant. The burst took
2.2, 2.0 and 1.9 s.

## CephFS

On the same machine, with durable replies on both sides, Varve does cross-server renames and links about 20 times as fast as
CephFS with 128 callers, and 150 to 200 times as fast at each system's best concurrency. Figures are medians of three runs;
[the journal](../cephfs-comparison.md) has all of them. They and the single operations below were measured without pinning,
and with a lookup before every link.

With 128 callers on 16 clients:

| Operation | CephFS, per second | Varve, per second | Ratio | p99 in ms, CephFS / Varve | Server CPU per operation in µs, CephFS / Varve |
|---|---|---|---|---|---|
| Rename of a file | 2,900 | 63,000 | 22 | 107 / 6.3 | 6,300 / 91 |
| Rename of a directory | 2,500 | 38,000 | 15 | 72 / 7.6 | 7,600 / 251 |
| link | 2,900 | 60,000 | 21 | 68 / 3.2 | 6,600 / 97 |
| mkdir | 12,200 | 39,000 | 3.2 | 16 / 6.7 | 1,100 / 245 |
| create | 8,200 | 128,000 | 16 | 84 / 1.6 | 1,500 / 43 |

On 64 clients, with CephFS at its best of 128, 512, 1,024 and 4,096 callers, and Varve at 8,192:

| Operation | CephFS, per second (callers) | Varve, per second | Ratio | p99 in ms, CephFS / Varve | Server CPU per operation in µs, CephFS / Varve |
|---|---|---|---|---|---|
| Rename of a file | 4,300 (4,096) | 861,000 | 202 | 1,205 / 20 | 4,900 / 18 |
| Rename of a directory | 3,300 (4,096) | 483,000 | 148 | 1,502 / 55 | 6,600 / 35 |
| link | 4,900 (4,096) | 909,000 | 187 | 967 / 23 | 4,300 / 16 |
| mkdir | 21,300 (1,024) | 718,000 | 34 | 116 / 34 | 820 / 25 |
| create | 22,800 (1,024) | 2,011,000 | 88 | 154 / 12 | 730 / 7.3 |

Each caller has a source directory on one server and a destination directory on the next. It creates and makes directories in the
source, and links and renames into the destination, one operation at a time. Each phase lasts about 3 s at most, on a small namespace, so these
rates are not sustained ones.

| | CephFS | Varve |
|---|---|---|
| Version and servers | Debian's 16.2.15: 16 active ranks, 3 BlueStore OSDs on files, 1 monitor; pool size 1 | 16 metadata servers |
| Durability | `mds_early_reply = false` | Default |
| Placement | One subtree per rank, with `ceph.dir.pin`; balancer off | `varve mkdir --servers` |
| Load | Threads that call libcephfs; the program is not part of Varve | `varve replay`, one trace per phase, with the same paths |
| Security | No authentication, encryption or client permission checks | TLS and permission checks |
| create | `open` and `close`, which also grant capabilities | One request, without an open |
| mkdir | Stays on the parent's rank | 94% go to another server, so most later renames of them involve three |
| Renamed files | More than 6 s old, so that their capabilities have been released | Any |
| Server CPU | Ranks, OSDs and monitor, with a final flush | Metadata servers, with the handshakes |

CephFS can also replicate, and move subtrees between ranks. Varve does neither.

## Single operations

With one caller, a change takes 0.5 to 1.2 ms on one server, about 1.5 ms on two, and 2.3 to 3.1 ms on 16. The size of the
directory and the length of names make little difference, as does the depth of a cached path.

```sh
cargo build --release --bin varve --example operation_latency
scripts/measure-operations
```

The figures are medians in ms from one run, built without LTO, on 18 of the 32 cores while other work used the rest and the disk.

| Shape | Directory |
|---|---|
| small, striped | 10 files, on one server or on 16 |
| large, large-striped | 1,000,000 files, on one server or on 16 |
| deep | As small, 1,000 levels down |
| long | As small, with 255-byte names and 64 KiB extended attributes |

### Library

101 calls by path, or 5 listings. The targets of link and rename are in another, striped directory.

| Operation | small | striped | large | large-striped | deep | long |
|---|---|---|---|---|---|---|
| readdir | 0.3 | 1.4 | 1,227 | 317 | 0.3 | 0.2 |
| create | 0.7 | 0.9 | 0.9 | 0.9 | 1.0 | 0.7 |
| setxattr | 0.9 | 1.2 | 0.9 | 1.0 | 1.0 | 1.0 |
| getxattr | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 |
| listxattr | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.3 |
| stat | 0.2 | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 |
| stat, new client | 6.6 | 7.9 | 8.2 | 6.5 | 305 | 5.4 |
| stat of the directory | 0.3 | 1.3 | 0.3 | 1.3 | 0.4 | 0.3 |
| chmod | 1.0 | 1.2 | 0.9 | 1.1 | 0.9 | 0.9 |
| chmod of the directory | 0.7 | 2.8 | 0.6 | 2.4 | 0.7 | 0.6 |
| symlink | 0.9 | 0.8 | 0.8 | 1.1 | 0.9 | 0.8 |
| readlink | 0.4 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 |
| link | 2.1 | 1.8 | 1.9 | 1.8 | 2.0 | 1.7 |
| rename | 1.5 | 1.6 | 1.5 | 1.4 | 1.6 | 1.4 |
| rename, replacing | 2.7 | 2.6 | 2.5 | 2.4 | 2.5 | 2.3 |
| unlink | 0.7 | 1.6 | 0.6 | 1.5 | 0.7 | 0.5 |
| mkdir | 1.7 | 0.9 | 1.7 | 1.0 | 1.8 | 1.5 |
| mkdir, striped | 3.1 | 2.7 | 2.8 | 2.9 | 2.7 | 2.4 |
| rename of a directory | 1.7 | 1.6 | 1.6 | 1.6 | 1.6 | 1.3 |
| rename into a newer directory | 4.4 | 4.5 | 4.6 | 4.4 | 4.2 | 3.5 |
| rmdir | 1.5 | 1.6 | 1.5 | 1.5 | 1.3 | 1.2 |
| rmdir, striped | 2.5 | 2.9 | 2.6 | 2.7 | 2.6 | 2.3 |
| statfs | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 |

- A path that is not cached costs one round trip per component.
- link, readlink and the reads of extended attributes look the file up first. By handle, they skip that round trip, as does a link from
  a single directory.
- A rename that replaces a name on another server takes two transactions. Moving a directory into a newer one first lowers
  the target's rank, which [prevents cycles](../../docs/architecture.md#commit).

### Command line

11 runs, 3 for `ls`, and 1 for the rows after it, which cover the whole directory or tree. Each includes the start of the
process and its TLS handshakes. Commands cache no path.

| Command | small | striped | large | large-striped | deep | long |
|---|---|---|---|---|---|---|
| `touch` | 16 | 21 | 21 | 19 | 315 | 20 |
| `stat` | 16 | 18 | 18 | 17 | 157 | 17 |
| `chmod` | 18 | 19 | 20 | 18 | 175 | 17 |
| `ln` | 22 | 24 | 17 | 22 | 538 | 24 |
| `mv` | 20 | 22 | 20 | 21 | 512 | 21 |
| `rm` | 18 | 19 | 20 | 19 | 199 | 16 |
| `mkdir` | 19 | 20 | 20 | 18 | 196 | 17 |
| `rmdir` | 19 | 20 | 20 | 18 | 196 | 18 |
| `layout` | 16 | 17 | 18 | 15 | 209 | 14 |
| `ls` | 17 | 17 | 2,077 | 989 | 198 | 14 |
| `ls -l` | 19 | 20 | 6,577 | 3,694 | 167 | 18 |
| `find` | 22 | 19 | 1,103 | 581 | 526 | 16 |
| `du` | 20 | 22 | 1,773 | 783 | 496 | 20 |
| `chmod -R` | 23 | 28 | 3,682 | 1,175 | 1,487 | 51 |
| `rm -r` | 36 | 34 | 6,250 | 1,187 | 2,133 | 34 |

## Fsck

Four metadata servers on one 32-core machine, with 19.3 million files and 0.9 million directories from `varve bench populate --large-directory 1000000`. The stores were in the page cache,
and other work kept the machine's load average near 100.

| Command | Time | Cost |
|---|---|---|
| `varve fsck`, three runs | 13.6 to 15.5 s | 1.7 to 1.9 µs of server CPU per file; 13 MB more memory per server, and 61 MB for the command |
| `varve fsck --repair` after the loss of one of the four disks, one run | 63 s | 334,000 faults, 499,000 updates |

[Scale](scale.md#30-minutes-of-load) has the time for 2 billion files.

## Tree commands

| Command, on 2.1 million entries | Entries per second |
|---|---|
| `varve find /populated \| wc -l` | 1.8 to 2.4 million |
| The same with `--older-than 1s` | 0.96 to 1.3 million |
| `varve du /populated` | 1.5 to 1.7 million |
| `varve rm -r /populated` | 0.83 to 1.2 million |

The tree is from `varve bench populate --files 2000000`, and was in the servers' memory. The command and 16 servers shared
18 cores of an AMD EPYC virtual machine, whose other cores were busy. The ranges cover three runs, and two for `rm`.
