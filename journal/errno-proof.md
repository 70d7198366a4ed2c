# Errnos that rest on two servers

**Problem.** A rename learns from a refusal that its target is directory T. On the next attempt one of T's stripes
refuses with `ENOTEMPTY`. That is a right answer only if the target entry named T at that moment. The design's rule was to
wait for the entry's server to vote, and to compare entry versions, since the entry may have changed and changed back
between the two checks.

**Chosen.** The coordinator plans the error like a success: a transaction with the two entries as preconditions, and the
refused step with its precondition inverted. It changes nothing. If it commits, all three conditions held under locks at
once. The planner stays a pure function of local state and learned facts, with no special case per errno and no versions.

**Cost.** One more round for errors of renames whose target entry is remote. A refusal by the target entry's own server,
and any refusal of link, unlink, rmdir or mkdir, is final at once.
