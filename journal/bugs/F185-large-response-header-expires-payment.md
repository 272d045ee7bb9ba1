# F185: A response header above 8 KiB expired the payment

A model acting as an independent tester suspected it, and a test confirmed it. Every verdict of an approval endpoint with a 9 kB header was dropped as invalid HTTP.

## Cause

The decoder had Netty's default limit, which no page stated.

## Fix

The limits are those of the API's requests, and documented: 32 KiB and 128 fields. The second is new, and bounds the memory of the decoded fields.

## Test

`ApprovalPosterTest.acceptsALargeResponseHeader`.
