# F380: A consumer with the nodes of one site did not notice that its node hung

It was found by a model acting as an independent tester. A bank ran `sagaledger messages` with the URLs of two nodes of one site. While the node of its stream was paused for 20 s,
56 of its 58 incoming payments expired or were declined with `AB08`, although the other node was ready. A bank with the URLs of all sites lost none of 65.

## Cause

`MessageConsumer` opens one stream per site, but asked for keep-alive lines only if it had one URL. With several URLs of one site, its only stream had an idle timeout of 25 s.

## Fix

A stream is monitored if only one site has answered when it opens. A consumer of several sites therefore usually monitors its first stream too.

## Test

`MessageConsumerTest.replacesASilentStreamIfAllNodesAreInOneSite`.
