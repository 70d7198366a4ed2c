# commands-13: `ln -sf` destroyed the file that SOURCE names

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** `varve ln -sf data/input.nc data/` replaced the only copy with a dangling link, and exited with 0. ln(1)
refuses.

**Cause.** The check compared only the entry that the link's text names from the link's directory, and followed no link.

**Fix.** It also resolves SOURCE from the working directory, and follows links from both places.

**Tests.** `links::forced_symbolic_link_never_replaces_the_file_that_its_source_names`.
