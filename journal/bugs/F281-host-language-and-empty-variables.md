# F281: The host's language and empty variables changed the behavior

Found by a model that derived inputs from other systems' bug reports.

**Symptom.** With `LANGUAGE=de_DE:de`, a full volume halted the node. An empty `SAGALEDGER_LOG_FORMAT`, `SAGALEDGER_CLUSTER` or `AWS_*` variable was taken as a value.

**Cause.** Java exposes only the text of an errno. The launcher set `LC_ALL=C.UTF-8`, but glibc still prefers `LANGUAGE` for messages in that locale. Each variable has its own reader: picocli, the AWS SDK or this project.

**Fix.** The launcher unsets `LANGUAGE` and every empty variable, which covers all readers and the nodes that `dev` starts. An empty `SAGALEDGER_TOKEN` is refused instead: a script whose token lookup failed would otherwise act as the operator.

**Tests.** In `LauncherIT`: `getsTheErrorsOfTheSystemInEnglish`, which can fail only on a host with glibc's German messages, `treatsAnEmptyVariableAsUnset` and `refusesAnEmptyTokenInsteadOfUsingTheOperators`.
