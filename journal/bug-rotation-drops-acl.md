# A rotation let the owning group read `server.pem`

**Found** by a model tester: after `setfacl -m u:USER:r server.pem` and `varve credentials rotate`, that user lost access and the group gained it.

**Cause.** `replace_file` copied the mode without the ACL, and with an ACL the group bits are its mask.

**Fix.** It copies the ACL, before the mode. It had two more ways to grant access: the new file inherited the directory's default ACL, which the mode then unmasked; and a caller that could not keep the owner did not keep the group either.
It now removes an inherited ACL, and fails if it cannot keep a group whose access differs from that of others. The cluster file uses the same function. The other `replace_file`, in `varve-log`, writes only inside a server's or a backup's directory.

**Test.** `replaced_file_keeps_its_acl_and_inherits_none`. **Cost:** none.
