# data-44: one object with a corrupt inode stopped its server at every start

**Found by** a tester of the operator's tools, a model.

**Symptom.** `open` gave `EUCLEAN`. The copy was never repaired, fsck ended with that error, and the copy's deletion stopped the server and each later replay.

**Cause.** The error counted as a failed operation, not as damage.

**Fix.** Such a name can be neither removed nor renamed. Its object counts as missing, and is created again under the name with `~` appended.
`EIO` from `open` is not treated so: it may be transient, and the blocks would then be split between two files.

**Failed attempt.** The first fix tried the second name only after `EUCLEAN`. A tester of that fix, a model, ran `e2fsck`, which removed the corrupt name and so hid the new object.

**Test.** `hidden_damage::object_with_a_damaged_inode_is_rebuilt`.
