# What the first fixes of 0.3.1 cost

fd55b8f8 against c5d895cd, alternately, three runs each on one otherwise idle machine with 32 cores. Each cell has the runs in order. The fixes were measured together, so no row is attributed to one of them.

| Work | fd55b8f8 | c5d895cd |
|---|---|---|
| `climate` through the library, 4 servers, closed loop, per second (`PROCESSES=6144 DURATION=6 measure-performance climate=closed`) | 252,000, 262,000, 255,000 | 222,000, 216,000, 229,000 |
| `climate` through mounts, per second (`measure-mount`) | 13,800, 13,500, 9,760 | 11,900, 9,230, 7,040 |
| 4 mounts write blocks of 1 MiB to separate files, MB/s (`measure-shared-writes`) | 1,445, 1,180, 1,055 | 1,151, 1,204, 1,138 |
| The same, interleaved in one file | 317, 300, 306 | 299, 291, 274 |
| Blocks of 4 KiB, separate files | 198, 173, 181 | 170, 129, 155 |
| The same, interleaved | 5, 5, 4 | 5, 4, 4 |
| `cp -a` of 50,000 empty files, s | 4.97, 4.92, 4.83 | 5.19, 5.56, 4.92 |
| Their `chmod -R` | 0.18, 0.19, 0.14 | 0.52, 0.58, 0.49 |
| Their first `backup` | 7.7, 8.7, 7.2 | 7.9, 10.5, 7.6 |
| Their `rm -r` | 0.14, 0.16, 0.16 | 0.16, 0.15, 0.16 |

`chmod -R` takes three times as long, because each change now checks its path.

## The library's peak did not fall

The first row looked like a loss of 13%. Two things besides the fixes differed: `packaging/release.profdata` was that of 0.3.0, so each changed function had lost its profile, and the machine's virtual CPUs had waited longer for
their host in each run of c5d895cd. Before a bisection, a second measurement separated those: dac3db52 with each profile, alternately with fd55b8f8, in thousands per second.

| `climate=closed`, 6,144 processes, 6 s | fd55b8f8 | dac3db52, old profile | dac3db52, new profile |
|---|---|---|---|
| 4 servers | 269, 256, 265 | 231, 266, 267 | 263, 271, 268 |
| Then with a quota on the user's inodes and bytes | 257, 266, 264 | 242, 259, 260 | 257, 265, 270 |
| 16 servers | 198, 235, 243 | 206, 230, 219 | 210, 236, 239 |

The old profile costs about 3% of the user time of clients and servers. The rest was the host: the run with 231 had the longest wait for it, 24 s against 2. With a new profile the fixes cost nothing measurable, and neither does a quota.
