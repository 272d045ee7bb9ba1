# A node's class path and version

## Problem

Nodes ran through the command line's main class, with the load generator, the checker and the simulator on their class path. The
version was a string literal, so different builds all reported 0.1.0.

## Class path

| Option | Result |
|---|---|
| A second directory of jars for nodes | Duplicates most of the distribution, or splits the other commands' class path. Not built. |
| Filter the class path by file name | Misses the tools' libraries, and each new tool. Not built. |
| The server's jar alone, with its dependencies in the manifest | Maven derives the list. Chosen. |

During a build the modules are directories, so Maven also writes the list to a file that local clusters read. The JVM ignores a missing
manifest entry, so `DistributionIT` checks that each exists. The clock agent of `verify` used to load its class from the node's class
path; its jar now contains it.

## Version

`git-commit-id-maven-plugin` 9.0.2 was tried first, with `useNativeGit`. In a Git worktree it reported the commit of the main checkout,
and no uncommitted changes. One `git describe` from `maven-antrun-plugin` is right there, and gives an empty commit without `.git`.
