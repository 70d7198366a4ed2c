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

`chmod -R` takes three times as long, because each change now checks its path. **The library's peak fell by 13%, and the cause is unknown.** Two things besides the fixes differ. `packaging/release.profdata` is that of 0.3.0,
so each changed function has lost its profile. And the machine's virtual CPUs waited longer for their host in each run of c5d895cd (17, 30 and 96 s against 9, 9 and 27 s), which also makes the mounts' rows noisy.
The next step is to record the profile again, and then to bisect. `climate` with a quota was not measured.
