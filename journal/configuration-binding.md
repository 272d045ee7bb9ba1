# Reading the configuration as its author meant it

## The problem

Bug reports of other systems that read YAML suggested inputs, and the loader misread or refused them:

| Input | Result |
|---|---|
| `disk_witness_directory: *witnesses` | A directory named `witnesses`, because Jackson's YAML parser reports an alias as its name |
| `backup_days: 030` | 24, because YAML 1.1 reads it as octal |
| `tls: true`, or `limits:` with its keys commented out | "must be a YAML mapping" |
| An unquoted `key_hash_seed` of only digits, or a key pasted in place of its path | An error that printed the secret |

## Options

| Option | Result |
|---|---|
| Bind records directly from Jackson's YAML parser | It still resolves no alias, and still decides a scalar's type before it knows the key. |
| Load with SnakeYAML, then bind the maps | Aliases work, but `030` is already 24, and `no` is already false. |
| **Compose with SnakeYAML, keep every scalar as text, and let Jackson bind it to records** | The key's type decides. `0x1e`, `1_000` and `off`, which worked before, still do. |

Ranges and formats are two annotations on `ConfigFile`, checked while binding. Bean Validation would add a library with an expression language to every node's start for two constraints.

An error prints a value only if it is a number of at most 12 characters. A list of secret keys was rejected, because a secret can be pasted under any key. Jackson's exception is no cause of the error, since its message quotes the value.

A path that starts with `~` or `$` is refused: nothing expands it, so the node created a directory of that name.
