# F131: The pins of root could block the deletion of expired history

Suspected by a model that read the code, and confirmed by the test below. `restore` ran as root, and its `pins/` directories belonged to root. With umask 077 the nodes cannot list them.

## Cause

`DirectoryObjectStore` created directories as the calling user. A deletion that cannot list the pins fails before it deletes anything, so no pinned history was at risk, but nothing expired from the archive any more.

## Fix

A new directory gets the owner and group of its parent, if the user may change them. There is no cost. A user who is neither root nor the nodes' user still needs a umask that lets the nodes list it.

## Test

`DirectoryObjectStoreTest.givesNewDirectoriesTheOwnerOfTheirParent`, which needs root.
