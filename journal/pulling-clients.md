# Pulling: the settings, the route and the client

These decisions were argued, not measured. The relay behind the route has its own entry.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a change of `delivery` do to the roles? | A role stays approved unless the request names it. A change to push without the role's URL gets 409. | Independent flags and URLs: `{"delivery": "pull"}` alone would turn approvals off, complete payments unasked and drop the waiting notices. |
| Does a sign-off affect a bank that approves no credits? | Yes. The payee's shard redirects the saga to `payee_approve`, which declines. | Ignoring it: the bank would be told that it is signed off, and still be paid. |
| Who may write the settings? | A bank, for its availability only, with keys in a scope of its own, 20 times and then once per 5 s per node | The operator's scope of keys: one bank's key `1` would refuse another's. No limit: each change costs about 3 ms of CPU, and after a recovery the cluster makes 16 per second, so one bank could delay revocations. |
| How is a wrong acknowledgement reported? | It gets 200, and ends its stream with `invalid_acknowledgement` | An error in its own response needs a round trip to the stream's node, and state for it, for every acknowledgement. |
| Is an acknowledgement admitted like a write? | No. In a batch it only counts against the participant's share of an event loop, which pauses the batch. | A refused acknowledgement causes a repetition, and so more load. |
| How does the Java client acknowledge? | By single requests at the stream's node, at most one per 50 ms | As batch lines: its batches have a length, so an overload slows them, and the acknowledgement would wait behind payments until the line is repeated. The JDK's client has no full-duplex request. |
| How does it watch its streams? | With several nodes, by a blank line every 10 s. With one node, as it watches a batch. | Keep-alive lines and probes every 200 ms on each stream would be 150,000 per second for 3,000 banks in five sites, and the cluster already avoids a silent stream after 1 s. |
| What happens after a takeover? | The consumer submits the verdict that it has under the new epoch | Asking the handler again costs the bank's delay a second time, within the same deadline. |
| What if the handler throws? | The consumer ends, and the notice stays unacknowledged | Skipping it loses the notice. Retrying silently blocks the cumulative acknowledgement of all later lines. |

`verify` changes its approving bank between pull and push every 7 s, instead of adding a third bank. Every existing check then covers both deliveries, and every fault also meets a change.
