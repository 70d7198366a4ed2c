# commands-17: tree commands needed no search permission

**Found by.** A second tester of the commands and the library, a model.

**Symptom.** With credentials, `find --delete` removed a file below another user's directory of mode 0744.

**Cause.** A listing needs only read permission, and its handles bypass the search permission. Only the socket withheld
them.

**Fix.** If a directory lacks a search bit, the walker and `ls -l` ask a server with one lookup before they use its
handles. `rm -r` now also removes an empty directory that it cannot read.

**Related.** A user's `cp -a --delete` could not remove their own copy of a read-only directory. It now adds the owner's
bits first: `import_races::user_removes_their_own_copy_of_a_read_only_directory`.

**Tests.** `socket_calls::commands_with_credentials_need_search_permission_as_those_on_the_socket_do`.
