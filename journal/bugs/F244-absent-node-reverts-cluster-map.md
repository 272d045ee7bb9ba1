# F244: A node that returns after a forced recovery reverts later changes of the cluster map

Found by a model acting as an independent tester, on real processes.

## How it showed

While s2 was down, the map changed four times. Then s3 to s5 lost their disks, s1 was absent, and the operator forced the recovery. `replace-node s5n1` with new ports and `add-node s3n2` both exited with 0.
When s1 returned, every node adopted its lost map, version 4 against 2. s5n1 had its old address again and was down, and s3n2 was no member.

## Cause

Nodes order maps by version, and each change added one. A forced recovery rewound that counter, and the checksum in `MapRevision` only orders two maps of one version.

## Fix

Once the settings version has [jumped](../lost-identifiers.md), a committed map has at least that version. No lost map has one as high, because the jump follows the clock.
The control shard answers reads before the jump and applies writes after it, so a change whose write did not directly follow its read commits its map again, with the version of that write, before it is acknowledged.

No format or apply rule changes, so the fix needs no feature level, and a node of 0.3.0 accepts these maps. A change that such a node commits still adds one. Levels 1 and 2 have no jump.

A change still starts from the newest map that its node has, so a survivor's copy of a lost map is kept as before. If no change followed the recovery, the returning node's map was still adopted, which was [F260](F260-lost-map-removes-recovered-replicas.md).
Committing the map after every recovery would prevent that, but would race with the survivors' gossip, discard the only record of an added node, and end version 0 in every cluster that reboots without a site.

## Twins

The settings caches and the operators' tokens that nodes exchange are ordered by the settings version, which jumps. The retention and its archive URL are settings.
[F245](F245-lost-map-with-clocks-ahead.md) remains.

## Cost

After any recovery without all sites, map versions have 11 digits. A change that overlaps the jump or another change of the settings then takes a second commit.

## Tests

`LostClusterMapScenarioTest`. Its three `keeps` tests fail without the fix, and one of them fails without the second commit.
The tester's case passes on real processes, also at level 3 with the returning and the replaced node on 0.3.0.

## Since 0.5.0

Ended by [the recovery id](../recovery-identity.md). Each recovery id has its own maps, so a map's version no longer follows the settings version.
