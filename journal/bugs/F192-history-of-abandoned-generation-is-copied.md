# F192: A replica copies history pages of an abandoned generation

Suspected from the code by a model acting as an independent tester, and confirmed by tests of the storage module. It was not shown on real processes.

**How it showed.** After a forced recovery, a replica ended up with pages of the abandoned history, which have valid checksums, in three ways:

- A repair took the page from a returning replica. That replica answers until consensus fences it.
- An installation that had failed before the recovery continued after its copied pages, although its new source had other pages there.
- A replica served the pages of such a failed installation, which lie after the end of its own history, to a peer's repair.

**Cause.** The copy protocol assumed that a page is identical on all replicas. That holds only within a generation, and up to the end of a replica's history.

**Fix.** A request for pages carries the last term of the history that it needs, in a field that was 0. A source of an earlier generation refuses it, and no source serves pages after its own
history. An installation starts again from the local end if the generation of its checkpoint differs from that of the previous attempt.

**Cost.** A peer that has not yet applied an entry of the new generation cannot serve a repair. Release 0.3.0 neither sends nor checks the term, so the first and third case remain with a source of that release.

**Test.** `AbandonedGenerationTest` has the three cases, and each failed without the fix.
