# Reloading and renewing certificates

Nodes read their TLS files once. An expiry had no metric, and `/readyz` stayed 200 while every new connection failed. `add-node` took the
issuer's name from the first certificate of `ca.crt` and signed with `ca.key`, so a bundle gave an invalid certificate, and the node got only part of the bundle.

## How new files reach a node

| Option | Assessment |
|---|---|
| An API route that installs a key | The API is unreachable after an expiry, and an `admin` token would gain control of which peers a node trusts. Not built. |
| SIGHUP | Every tool that supplies certificates would need a hook. Not built. |
| A file watch, or modification times | Misses a repointed symbolic link, or a copy that preserves times. Not built. |
| Compare the files' content every second | Chosen. It reads three to five small files, on a thread that no request depends on. |

Files are not replaced together, so a node validates the whole set, and reports a defect only if two polls see it. The API and peer identities load
as one unit: by default they are one file, and the API must not serve a certificate that the peer checks refused.

Sessions are kept, so that a renewal cannot cause a takeover, unless their certificate is [no longer trusted](bugs/K12-retired-authority-keeps-connections.md).

## Readiness

`/readyz` normally ignores faults that every node has, and certificates from `init` all expire in the same second. An expiry fails it all the same, because
no client can connect. With a separate API certificate, an expired peer certificate therefore removes nodes that could still serve over their open
peer connections. The alerts start 30 days earlier.

## The authority

`init` gives the authority and the nodes the same ten years, so a renewal near the end extends nothing. Certificates now end with their authority, and the
command warns during its last year. A change of authority has three steps, and the last two first ask every node what it has loaded. Each
authority has its own subject name, because some verifiers select an issuer by name alone.
