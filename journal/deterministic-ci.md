# Tests that depended on the machine's speed

A full CI run on an idle machine failed `no_removal_follows_the_move_of_a_higher_ancestor` with "rm was ahead in all attempts". It had passed twice on a busy one.

The test polled a directory's size until `rm -r` had removed 100 of 20,000 files, stopped `rm`, and moved the tree. Since [batches](removal-batches.md), `rm` has up to 32,768 files in flight,
so all were at the servers before the first was gone, and the stop held nothing back. The `stat` that was to show the start waited for those transactions too.

**Is that starvation?** No, but it is slow. Beside `rm -r` of 800,000 files in one directory, the first 40 such calls took up to 1.06 s, and the size fell between them (one run, debug build, load average 80).
With 200,000 files, one call of 1.03 s spanned most of the removal.

The test now stops the server that owns the files, so the removals wait until after the move.
A second variant, in which `rm` waited in its listing, also passed with batches that had no path, and was dropped.
