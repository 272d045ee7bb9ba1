# F831: A stale XML declaration corrupts names

Found by a model acting as an independent tester.

## Symptom

A pacs.008 had been converted to UTF-8 and kept its declaration of ISO-8859-1. `Müller` arrived as `MÃ¼ller`, despite a byte order mark or `charset=utf-8`.

## Cause

Woodstox lets the declaration override the mark of UTF-8, and the gateway did not pass on the charset. RFC 7303 orders them the other way.

## Fix

`XmlEncoding` selects the mark, then the charset, and `XmlParser` then decodes strictly by it.

Following the charset without exception was rejected: clients label UTF-8 as ISO-8859-1 by default, which 0.5.0 read correctly and which would then have been corrupted. So a charset is
ignored if it is UTF-8 and the bytes are not, or the reverse. Refusing each conflict would also have broken those clients.

Cost: a message with a charset is decoded twice, which was not measured. One without a mark or a charset takes the same path as before.

## Tests

`XmlFormsTest.readsEachEncoding`, `prefersTheTransportCharsetUnlessTheBytesContradictIt` and `refusesBytesThatContradictTheByteOrderMark`, and
`IsoEndpointTest.prefersTheCharsetOfTheContentTypeToTheXmlDeclaration`. Ten cases fail without the override.
