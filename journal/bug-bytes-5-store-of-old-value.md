# bytes-5: a store that equalled the stale page was dropped

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** `1000`, stored after another node had written `0999` over `0000`, gave `1999`.

**Cause.** Write-back sent only the bytes that differed from the copy of a stale page.

**Fix.** No page that may become dirty is stale, because it is [leased](direct-io.md#leased-pages). Write-back sends whole pages.

**Tests.** `leased_pages::store_of_an_earlier_value_replaces_another_mounts_write`.
