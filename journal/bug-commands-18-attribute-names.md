# commands-18: copies lost or changed the wrong extended attributes

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** `cp -a` silently omitted `trusted.link_target` and `user.varve.thickness`. `rsync -aX` gave an archive
directory the replica count of its source.

**Cause.** The import matched Lustre's and Varve's own names as prefixes. A mount listed the two attributes of the data
layout.

**Fix.** The import matches whole names. A mount does not list those two, like the default stripe count.

**Tests.** `links::import_keeps_attributes_whose_names_only_start_like_those_of_layouts`,
`archiver_does_not_see_the_data_layout_of_a_directory`.
