# The baseline

The tag `baseline` is `2b14d7f35fdcbe027ebb0baaadb0db8b53b3632a`. Later speed is measured against it.

It is the first commit that runs the main job on 16 servers and has all the tests below. `09bb631`, 14 commits earlier,
already ran the job and survived the kills, but the comparison of Varve with the model and fsck's tests on planted damage
both arrived in `2b14d7f`. The tag was set afterwards, and every row was run again on a checkout of it.

| Condition | Check | Result |
|---|---|---|
| The main job | `varve bench climate --processes 2048 --duration 30`, then `varve fsck` | 80,358 cross-server operations per second, 220,790 in all, p99 33 ms; no wrong answer; clean |
| The same with `kill -9` | One server after 12 s and all 16 about 10 s later, each followed by `cluster start` | 75,254 per second, p99 32 ms; no wrong answer; clean |
| Varve against the model | `cargo test --release -p varve-cli --test model` | 2 passed |
| The model against Linux | `cargo test --release -p varve-check --test model linux` | 2 passed |
| Planted damage | `cargo test --release -p varve-cli --test fsck` | 30 passed, among them a dangling entry, orphans, a wrong link count, a missing stripe, differing root copies and a cycle |
| One record in 16 logs; shared update requests | `cargo test --release -p varve-cli --test commands main_job` | 4 passed |

The two rates are single runs on an empty namespace, built without LTO, on 18 cores of a machine whose other 14 cores and
whose disk were busy. They show that the conditions hold, and are no base for a ratio. A ratio needs both commits built
alike and run alternately on one idle machine.
