# F282: A batch that was a JSON array paid only its last element

Found by a model that derived inputs from other systems' bug reports.

**Cause.** Lines fail separately. In an array with one element per line, every line but the last ends in a comma, so only the last was valid. A batch in UTF-16 got errors about control characters.

**Fix.** `BatchFormatCheck` reads the content up to the first line that is an object. If an array opens before that and spans lines, as in `[` or `{"transfers": [`, nothing is executed. After that line, lines fail separately as before, so a damaged line
cannot end a long stream. A batch whose very first line is a group that is cut off inside its legs is refused whole too. Any body in UTF-16 or UTF-32 gets an error that says so.

**Tests.** In `BatchTest`: `executesNothingOfAJsonArray`, `executesTheOtherLinesAfterBracketsInAStringOrInALaterLine` and `namesTheEncodingOfABodyThatIsNotUtf8`.
