# K24: One nearly full disk refuses transfers

Seen in [the soak runs](../soak.md), where 11 transfers ended as `capacity_exceeded`. One cause is fixed, and one is open.

## A lost report: fixed

An owner ignored the fullest disk only with reports from all five replicas. A replica reports once to a new owner and then every 10 s. If that frame was lost, the full disk counted after 3 s, although all
sites served. Whether this caused the 11 transfers is unknown. `CapacityExchange` now ignores the fullest reported disk whenever all other sites serve.

The cost: if the missing report is from a second full disk, the shard admits transfers until it is repeated.
`LocalFaultScenarioTest.ignoresOneFullDiskWhileTheReportOfAServingReplicaIsMissing` shows it.

## Another site is away: open

The full disk counts once another site has not served for 3 s. Ignoring it would fill that disk and leave the shard with three replicas, so that one more fault stops decisions and expiries too.
The refusal is the safer result, and no fix was attempted. Freeing space or returning the site ends it.

`LocalFaultScenarioTest.refusesNoTransferWhileOneDiskIsFullAndAnotherSiteIsAway` is expected to fail.
