# data-14: `fsck --repair --json` removed names and never listed them

**Found by** a tester of the operator's tools, a model. With a data server down, the command failed after the repair, and printed no report.

**Cause.** With `--json`, the lists were printed only at the end, or if the repair of the namespace itself failed.

**Fix.** Each round's lists go to standard error before the round changes anything. Test: `lost_names_are_printed_before_the_json_report`.
