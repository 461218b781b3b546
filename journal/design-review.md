# Design review

The packages were written in parallel, so the whole tree was reviewed for repeated logic,
unused code, names, and agreement of the manual with the program. The commands of the
manual's pages on the command line, backups and certificates were run on local clusters,
and the four input formats were fed other line ends, a BOM, stray blanks and empty files.

## Defects

| Finding | Change |
|---|---|
| Founders with different node lists or split keys accepted each other, although their partitions overlap | The handshake compares a digest of those arguments |
| `1=a:1@east,2=b:1` on one line of a node file was one node in the zone `east,2=b:1`. A BOM was an error | The first is refused, the second accepted |
| Trailing blanks, a line of blanks and CR line ends silently became split keys | Refused with the line number; such a key must be quoted |
| `node list` showed the reason of the last recovering partition only, and none for the metadata replica | It shows each distinct reason |
| The counter of early lock releases was not exported, which failed a test | Exported |

For the founders, comparing descriptors in gossip was rejected without building it: Raft
messages flow before gossip does. The handshake is the only point that precedes both. The
digest that it compares covers node IDs, zones and split keys, but not addresses, which may
change. It is stored in the data directory, and a joining node adopts the cluster's.

## Structure

| Finding | Change |
|---|---|
| Replica states were string literals in nine packages | An enum in `api` |
| Four test packages defined the same `requireNoError` | testify |
| Nine packages had their own cancellable sleep or polling loop | `internal/wait` |
| The end-to-end tests set up a cluster twice, and had two checks for a failing command | One of each |
| One command file held subcommands of three groups | One job per file |
| Six identifiers were exported for no other package | Unexported or removed |
| Names such as `drive`, `enlist`, `think`, `forget` and `victim` | A verb and a noun, or the technical term |
| Five pages of the manual held measurements. Limits were on two pages, in KB and in KiB | One page for each |

## Left as it is

- The value of a `put` statement keeps its trailing blanks, as documented.
- `--partitions` is ignored when split keys are given, as its help says.
