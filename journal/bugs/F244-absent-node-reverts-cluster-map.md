# F244: A node that returns after a forced recovery reverts later changes of the cluster map

Found by a model acting as an independent tester, on real processes.

## How it showed

While s2 was down, the map changed four times. Then s3 to s5 lost their disks, s1 was absent, and the operator forced the recovery. `replace-node s5n1` with new ports and `add-node s3n2` both exited with 0.
When s1 returned, every node adopted its lost map, version 4 against 2. s5n1 had its old address again and was down, and s3n2 was no member.

## Cause

Nodes order maps by version, and each change added one. A forced recovery rewound that counter, and the checksum in `MapRevision` only orders two maps of one version.

## Tests

`LostClusterMapScenarioTest`.
