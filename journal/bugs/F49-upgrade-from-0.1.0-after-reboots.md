# F49: An upgrade from 0.1.0 with reboots and a site away blocks every shard

Found by a model acting as an independent tester. **Open: no safe fix exists.**

**Symptom.** One site was away. The other four stopped 0.1.0, rebooted and started this release. Every shard stayed blocked, although four
rebooted sites are promised to resume within 10 s.

**Cause.** 0.1.0 kept its only witness in `/dev/shm`. After the reboot all four directories are `UNWITNESSED`, which `RecoveryQuorum` counts
as possibly old copies.

**Why it cannot be fixed.** Take two histories under 0.1.0:

1. Sites 1 to 4 stop and reboot with all their data.
2. Sites 1, 2 and 5 then commit one more write. The directories of sites 1 and 2 are replaced by their copies from the first history, and
   sites 1 to 4 reboot.

Sites 1 to 4 have the same bytes in both, including any sign of a clean stop, and 0.1.0 wrote nothing else that survives a reboot. A rule
that resumes in the first history also resumes in the second, and loses an acknowledged write. Both releases promise to detect a replaced
directory, and 0.1.0 blocks here too. Counting such a directory as `UNVERIFIED` would trade that promise for availability.
A model acting as an independent reviewer checked this argument against the code.

**Way around.** Start this release once before the hosts reboot, which writes the disk witnesses, or have all five sites present. A blocked
cluster resumes when the fifth site starts, or with `cluster force-recovery`. The runbook says so.

**Test.** `FormatFixtureTest.resumesOnFormatVersion1AfterRebootsWithOneSiteAway`, which is expected to fail.
