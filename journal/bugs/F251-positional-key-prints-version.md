# F251: A positional key that starts with -V or -h exits with 0

Found by a model acting as an independent tester, as a remainder of [F186](F186-command-line-misreads-values.md).

**Symptom.** `transfer search -Vabc` and `transfer get -Vabc --payer 1` printed the version and exited with 0, although no transfer had that key. `-habc` printed the usage.

**Cause.** picocli read the argument as a cluster of short options, and ignores unknown ones once help is requested.

**Fix.** No command accepts clusters. Such an argument is an unknown option, with exit code 2, like any other that starts with a hyphen. After `--` it is a value, which the manual now says.

**Cost.** `-hV` is refused. Without `--`, exactly `-h` and `-V` remain options.

**Test.** `RootCommandTest.refusesAPositionalValueWithALeadingHyphenUnlessItFollowsTheDelimiter`. The tester's script passes too.
