# F804: Refused messages with long XML names end a node

Found by a model acting as an independent tester, like the long namespaces of F867.

## Symptom

About 120 refused messages, each with one name of 8 MB, ended a node with 1 GiB of heap. One message with two namespaces of 500,000 characters kept the reader busy for 10 s.

## Cause

`NameCounter` and Woodstox keep names across messages. The limit was on their number, not their length. `XmlElement` compares a namespace once per child.

## Fix

A name or a namespace has at most 1,000 characters, like in the JDK's parser. The check precedes the insertion, and Woodstox keeps nothing of a message that fails. A reader
thus retains at most about 2,000 names, or 4 MB. The same limit applies to small messages on the event loops.

A third product of two sizes had no report: each prefixed name searches all declarations in scope, of which there could be 2,048. The limit is now 256.

Discarding the factory after every message would also bound the memory, but would intern each name again for every message, and leave the comparisons.

## Tests

`XmlFormsTest.limitsTheLengthOfNamesAndNamespaces` and `limitsTheNamespaceDeclarationsInScope`. All seven cases failed before the fix.
