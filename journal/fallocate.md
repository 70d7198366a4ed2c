# `fallocate`: not built

| Option | Verdict |
|---|---|
| Only set the size | Programs call `posix_fallocate` so that later writes cannot give `ENOSPC`. glibc's fallback, which writes each block, keeps that promise today, and this would end it silently |
| Write zeros | The same as that fallback, and it doubles the I/O of programs that call `fallocate` only as a hint |
| `DataRequest::Allocate` | Neither the grants of space nor repair know of allocated ranges. It needs durable reservations on the data servers, which is the next step |
