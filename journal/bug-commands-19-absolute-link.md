# commands-19: `mv` replaced an absolute link to a directory

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** With `current -> /varve/archive/2027`, two runs of `varve mv FILE varve:/archive/current` replaced the link
and then the first file.

**Cause.** Below `varve:/`, an absolute link starts at the cluster's root, so it seemed to dangle.

**Fix.** `mv`, `ln` and `cp -a` refuse a destination that dangles through an absolute link there, unless `-T` or `ln -n`
names the link itself.

**Tests.** `links::absolute_link_that_dangles_from_the_clusters_root_is_replaced_only_on_request`.
