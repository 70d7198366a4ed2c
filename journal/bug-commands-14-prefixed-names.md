# commands-14: a file named `varve:` selected the whole cluster

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** In a directory with such a file, `varve find * --delete` removed the matches of the whole cluster. `rm
varve:run.log` removed `run.log`.

**Cause.** Any operand lost the prefix, also one that a shell pattern had produced.

**Fix.** Such an operand is refused if the working directory has an entry of that name. So is `varve:/` in a changing
command, because `*/` gives it.

**Tests.** `links::names_that_start_with_the_cluster_prefix_select_no_other_path`.
