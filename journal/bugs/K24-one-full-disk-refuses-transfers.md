# K24: One nearly full disk refuses transfers

Seen in [the soak runs](../soak.md), where 11 transfers ended as `capacity_exceeded`. One cause is fixed, and one is open.

## A lost report: fixed

An owner ignored the fullest disk only with reports from all five replicas. A replica reports once to a new owner and then every 10 s. If that frame was lost, the full disk counted after 3 s, although all
sites served. Whether this caused the 11 transfers is unknown. `CapacityExchange` now ignores the fullest reported disk whenever all other sites serve.

The cost: if the missing report is from a second full disk, the shard admits transfers until it is repeated.
`LocalFaultScenarioTest.ignoresOneFullDiskWhileTheReportOfAServingReplicaIsMissing` shows it.

## Another site is away: open

The full disk counts once another site has not served for 3 s. Ignoring it would fill that disk and leave the shard with three replicas, so that one more fault stops decisions and expiries too.
Freeing space or returning the site ends the refusal.

Ignoring the fullest disk while three other sites serve was tried and withdrawn. It passes the test below, and fails `CapacityScenarioTest.ignoresOneFullDiskOnlyWhileAllOtherSitesServe`, which requires the refusal. No policy
satisfies both. Every admitted transfer takes space on that disk, and the owner cannot know how long the site stays away. If it admits them until the disk is `disk_full`, and a second site then fails, three sites run and
only two append, so holds outlive their deadlines although a majority is up. A refusal has no effect and can be retried, and no promise excludes it while two sites have faults.
A model acting as an independent reviewer checked this argument against the code.

`LocalFaultScenarioTest.refusesNoTransferWhileOneDiskIsFullAndAnotherSiteIsAway` is expected to fail.
