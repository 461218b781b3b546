# Damage that no start and no read notices

## Problem

Two of six damaged last log blocks had [not stopped a start](fault-checks-on-processes.md), and 42 of 109 flipped bits in tables and blob files had
[gone unnoticed](replication-and-split-checks.md). Those files were gone, so both checks were repeated on a sole node, with the location of each damage.

## The last block of the log

The node was killed 14 times, 12 of them under load. Its last group was then damaged in four ways, each on a fresh copy. `wal/TRAILER` shows whether that group can have been acknowledged.

| Last group | Kills | Bit in the header | Bit in the payload | First block erased | Bit in the padding |
|---|---|---|---|---|---|
| Acknowledged | 4 | Refused | Refused | Refused | Started |
| Not acknowledged | 9 | Started | Started | Started | Started |
| The trailer | 1 | Started | Started | Started | Started |

Each of the 44 starts served every row that the client had seen acknowledged. A kill under load usually finds a write in flight, and the padding holds no data.

## Tables and blob files

Rows of 64 KiB were overwritten twice, and small ones too. After each flip came a scan, and a read of each key if the node survived.

| Location of the bit | Flips | Result |
|---|---|---|
| A current value in a blob file | 8 | The node exited |
| Other bytes of a blob file, outside its values | 16 | The node exited |
| A table's data, index, filter, properties, metaindex or footer | 123 | The node exited |
| An overwritten value in a blob file | 35 | All rows were right |
| A table's index of blob references | 15 | All rows were right |

An earlier run of 120 flips agreed, but did not locate its three unnoticed ones within their tables. No read needs either kind of block. By reading, only the rewrite of a
blob file does. It verifies their checksums, and its failure ends the node.

## Writes that do not complete

`TestPowerLossAfterStalledWrites` puts each node's file system on a loop device whose image is on a second file system, and freezes that. With one loop and with three, the stalled
leader lost its partitions and still answered for its status. Two stalled nodes acknowledged nothing, and a power loss after the thaw lost no row.
