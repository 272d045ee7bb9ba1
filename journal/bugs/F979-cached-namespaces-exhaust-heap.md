# F979: Refused messages with long namespaces still ended a node

It was found by a model acting as an independent tester, after the fix of F804. 64 refused messages, each with 15 distinct namespaces of 500,000 characters, exhausted a heap of 1 GiB.

## Cause

Woodstox puts each namespace into a static cache of 1,024 entries before the parser can check its length. A new factory does not clear it.

## Fix

The parser turns that cache off. A limit on the size of attributes would also have bounded it, but would apply to every attribute of an envelope.

## Test

`XmlFormsTest.retainsNoNamespaceOfARefusedMessage`.
