# The profile-guided build

`scripts/build-optimized.sh` trains on all workloads of `varve bench`, on `climate` through a mount, and on `tar`, `diff`, `ls`, `dd` and the tree commands. LLVM optimizes code that has not run for size,
so a profile of `climate` alone could slow the mount and the data servers. The training has no faults: recovery and copies count as cold, and their speed was not measured.

Commit 368ca39, 16 servers, 3 million files, three alternating runs on 32 cores. The host was busy: the virtual CPUs waited for 3 to 87 s in runs of about 100 s.

| Measure | Ordinary | Profile-guided |
|---|---|---|
| `climate`, closed loop, thousands per second | 207, 246, 220 | 235, 264, 285 |
| Its p99 at 100,000 per second, ms | 22.9, 15.6, 23.9 | 23.8, 23.4, 27.1 |
| At 140,000 | 40.2, 25.3, 52.0 | 21.8, 31.9, 24.4 |
| CPU seconds of the whole run, on the host | 1,964, 1,868, 1,923 | 1,666, 1,664, 1,708 |
| `stat` at depth 6 on a mount, µs | 297, 275, 371 | 282, 284, 281 |

The closed loop gains 20% in the median, and its ranges overlap. The p99 follows the host's load more than the build.

**Rejected: a committed profile,** which would make `cargo build --release` profile-guided. It is a large binary file that each change outdates. Also, rustc resolves its path against each crate's
own directory, and stable Cargo has no flags per package.

## A committed profile after all

Users run `cargo build --release`, and got none of this gain. A wrapper of rustc in `.cargo/config.toml` solves the path, and `scripts/update-release-profile.sh` replaces the script above.
Two things would have made each change outdate the whole profile:

- Symbols hash Cargo's `-C metadata`, which depends on every setting and dependency. The wrapper replaces it with the package's name.
- A private function's key has the name of its codegen unit, whose number changes with the crate's contents. So a crate is one unit.

The profile omits functions whose counts are all below 1,000: 5,252 of 11,737 remain, in 2.8 MB, or 0.6 MB compressed. Recovery and copies are therefore no longer optimized for size.

16 servers, 3 million files, windows of 5 s, late votes off. One run each, in which the virtual CPUs waited for 2 to 8 s of 75. Three earlier runs on a busy host had 167,000 (613eebc), 209,000 (ordinary) and 212,000 (with the profile).

| Build | Closed loop, thousands per second | Rename p50 / p99 of all at 150,000 per second, ms | Four builds at once, s |
|---|---|---|---|
| 613eebc | 245 | 18.8 / 38.7 | 153 |
| Ordinary | 236 | 15.9 / 28.8 | 176 |
| One codegen unit | 221 | 15.4 / 28.3 | 363 |
| With the profile | 262 | 12.3 / 22.5 | 379 |

One unit gains nothing by itself, and doubles the time of a build. So only the wrapper selects it, and a build without the profile is as fast as before.
