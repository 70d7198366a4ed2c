# bytes-18: an append and a fault in the last page deadlocked

**Found by.** A tester of the clients, a model.

**Symptom.** On one node, a job that extended an `O_RDWR` file hung within 64 writes beside a mapping or `cp`. Leased pages caused this.

**Cause.** By its stacks, Linux 7.3 drops the page at its old size before it raises that size. The page's READ waited for the new size.

**Fix.** The mount [raises the size by a notification](subscriptions.md#raising-the-kernels-size), which sets it before it waits for any page.

**Test.** `leased_pages::faults_and_copies_in_the_last_page_do_not_stop_a_local_appender`.
