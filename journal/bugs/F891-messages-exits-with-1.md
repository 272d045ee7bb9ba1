# F891: `messages` exited with 1 after it had approved a payment

Found by a model acting as an independent tester. That code means that nothing changed.

## Cause

A failed write ended the command with the handler's exception. A refusal, such as after a revocation, also gave 1 whatever had preceded it.

## Fix

Both give 4 once the command has taken a message.

## Test

`MessagesCommandTest`.
