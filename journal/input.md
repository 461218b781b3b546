# Input that was misread, and transactions that committed in part

## Order of operations

Two `Insert`s of one key both succeeded, because a leader checked all conditions before all writes. A test now runs every pair and triple of 15 steps on an absent and a present key against a model (7,200 transactions through `Txn`, and those that `Apply`, the gateway and `txn` can express). On the old code it failed for conditions between writes of the same key. My guess that two debits against one floor, or an intermediate overflow, were wrong too did not hold: the leader already applied `Add`s in order, and the fix did not touch them.

| Option | Result |
|---|---|
| Refuse a second `Insert` in the client | Two compare-and-set pairs in one batch still lose an update |
| Evaluate such conditions in the client | Cannot decide `RequireEqual` after `Add` without a read, which a resent gateway commit cannot number |
| A position field in `Condition` | An older leader ignores the field, and silently checks out of order during an upgrade |
| Mutation kinds that are conditions (chosen) | An older leader refuses them. Nothing new is logged, and a payment's request is unchanged |

My first version (0a4d4b0) executed the operations of a key strictly one by one. That is the simplest rule, but it was wrong for existing programs: the manual allowed `Put(k)` before `RequirePresent(k)`, and that guard became always true without an error. Now every condition is still checked first, and one between two writes of its key is checked again there. Nothing that failed before succeeds, and only double guards newly fail. The price is that `Delete` then `Insert` of a present key still fails.

A Go program built with the old client keeps the old behavior, since its request does not say where its conditions stood.

## After a refused statement

`txn`, the Go client and the gateway all let a transaction commit after refusing one of its statements. All three now end it. For Go this breaks a documented behavior, with an error. I accepted that because all other errors end a transaction, so checking only `Commit` is safe in every test and fails on rare data. I considered ending it only after a refused write, but a refused `Get` returns "not found", and a caller that misses the error computes a balance from that. The gateway has no state, so it logs the abort at the home partition before it answers. It cannot do that for a message that gRPC refuses as oversized; the caller's rules already forbid a commit then.

Input after `commit` cannot be found by reading to the end, because programs keep the pipe open and wait for the exit. `txn` polls instead. Before the commit, pending text rolls back, since `add p -10`, `commit`, `add q 10` is half a payment too. After it, pending text gives exit status 1. A later writer gets `EPIPE`. A last line without a newline stays valid: no statement has `commit` as a proper prefix, so cut-off input never commits.

`ADD` with `floor=0` remains undetectable, because existing callers do not send a zero. An `optional` field would help only regenerated callers, and would change the generated API for all of them.

## Keys as arguments

Unquoting every argument would silently change the keys of existing scripts, and a flag alone would leave the silent miss. So there is a flag, and without it the command refuses an argument that is a Go string with an escape, or one whose content is printed in quotes. `"abc"` stays raw, since no listing prints `abc` that way. Values stay raw without a refusal: JSON strings are ordinary values.

## Other misreads

- `strconv.Unquote` turns an unescaped byte that is not UTF-8 into U+FFFD, in `txn` and in the split-keys file.
- The flag package reads `--node-id 010` as 8, whereas the node list reads it as 10. It also drops all lines of a list but the first, and strips the quotes of a split key without reading its escapes.
- An empty path or address list selected the default, so `verify --endpoints "$UNSET"` verified a temporary cluster.
- `encoding/pem` skips a damaged block of `ca.crt`.

I ran 74 generated variants (line ends, byte order marks, blanks, other scripts, damaged JSON) of the nodes file, the split-keys file, `txn` input and `cluster.json`. Two gave another result without an error, and both stay. Trailing blanks are part of a `put` value, as documented. An empty split-keys file means one partition, which is what a backup of one partition holds.

## Errors about long keys

A 2,000-byte binary key is 8,000 bytes in `%q`, beyond gRPC's 8 KiB of metadata. The key's trailer was never the cause: 4 KiB are 5,464 bytes of base64. The message is now at most 512 bytes, or 1,536 percent-encoded, so the whole key still fits.
