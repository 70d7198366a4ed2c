# files-40: a closed library client blocked `credentials rotate --finish`

- **Found by** a tester who rotated the credentials beside `varve bench`, a model.
- **Cause.** `Client::close` stopped the metadata engine, and with it the task that rereads the credentials. The data engine kept its connections until the last handle was dropped.
- **Fix.** `close` ends those connections as an eviction does.
- **Test.** `closed_client_that_is_not_dropped_does_not_block_a_rotation`.
