# Testing an upgrade with the released build

The earlier upgrade test ran one executable with `--max-format-version 1`. That tests the flag, but not whether the release reads what the new build writes, or whether its clients keep working.

| Option | Result |
|---|---|
| Commit data directories and a backup as fixtures | Covers a stopped cluster only, and nobody can review the files |
| Download a released executable | Needs a network and a place to publish |
| Build the release from `git archive` (chosen) | Costs about 25 s once per run on a busy machine, and 40 s on two of its cores. A shallow clone skips the tests |

The payments come from one small program that is compiled against each build's client. It prints every acknowledged ledger key, so the test compares the whole store with exactly those payments. The release's `bench payments` would have needed a fixed duration. A gateway transaction is open across each planned restart.

The test was written before clusters had an identity, and failed as it should. A wiped founder founded at version 2, which blocked its downgrade. A node of an earlier cluster was admitted, and a payer read an account as absent.

Without the builds, the rolling upgrade takes 15 to 18 s and the stopped cluster 5 to 10 s.

Not covered: TLS, a joined node in the rolling upgrade (the stopped cluster has one), and a node of an earlier cluster before the activation, which version 1 cannot always recognize. The test of `--max-format-version` remains, since these tests do not use the flag.
