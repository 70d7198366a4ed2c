# `credentials rotate --finish` hid a node behind repeated names

**Problem.** `rotation_under_load_works_in_either_order_and_ends_the_previous_credentials` failed once. The command reported 21 processes without the new credentials, and printed its limit of 20 names.
Ten of them were clients of one load generator, and the node that the test expects was the omitted one.

**Fix.** The names of clients are sorted, and each process counts once. The test is unchanged. It fails without the fix only if that node's client comes last among over 20, which we have not forced.
