# F283: The console understated outages, and missed a key that starts with a number

Found by a model that derived inputs from other systems' bug reports.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With three sites down, the header said only "No quorum". | | It says that payments have stopped here, and everywhere unless three other sites reach each other, which a node cannot tell. | `ConsoleTest.saysThatPaymentsHaveStoppedWhileThreeSitesAreDown` |
| A takeover could seem to take less than 0.2 s. | It started when the node noticed the failure, at least 0.5 s after it. | It starts at the last frame of the former owner, if that node is silent. An owner that is still heard, as with a stalled disk, gives no such time. | `IncidentTimelineTest.startsATakeoverWhenItsOwnerFellSilent` |
| The key `2027 invoice 7` was reported as unused. | The query was read as account 2027 and the key `invoice 7`. | If that finds nothing, both readings are searched. | `ConsoleTest.findsAKeyThatStartsWithANumber` |
