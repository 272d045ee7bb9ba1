# F886: A reference forged a line of `messages`

Found by a model acting as an independent tester. Another bank's line feeds and U+009B reached the output inside an ISO 20022 document.

## Cause

XML allows these characters in text, and the command printed the document as it was.

## Fix

`XmlLines` replaces control characters and line separators with character references, which keeps the document equivalent. `iso20022 send` uses it too. Escaping in the node would enlarge every post for a fault of one terminal.

## Test

`MessagesCommandTest.printsADocumentAsOneLineAndReportsItsEffectAfterARefusal`.
