# bytes-4: write-back replaced another node's synced write

**Found by.** Testers of the mount and of real programs, both models.

**Symptom.** `AAAABBBB` became `AAAA....` if the node had read the file before it mapped it, or had over 256 MiB of pages.

**Cause.** The mount compared written-back pages with copies, and wrote a page without a copy whole.

**Fix.** Pages that may become dirty exist only [under the exclusive lease](direct-io.md#leased-pages), so another node's write follows
their write-back. An `O_RDWR` open first drops older pages. The copies are gone.

**Tests.** `leased_pages::write_back_keeps_another_mounts_write_to_a_page_that_was_cached_before_the_open`, and the mappings in
`byte_model`.
