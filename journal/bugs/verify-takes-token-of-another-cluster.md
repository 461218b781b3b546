# `verify` took a token from another cluster's gateway

## Symptom

The fault `foreign_nodes` once failed with `no status query returned the outcome of T240`. That gateway transaction got no answer to its
commit, and both status queries answered `expired`.

## Cause

The store was right, and the workload broke a [rule for gateway callers](../../docs/gateway.md#rules-for-the-caller): it sent no cluster identity.
The fault assumed that two nodes of the earlier cluster could serve no call. `Begin` needs only a route, so one of them issued a token.
The tag in the transaction's ID matches the earlier cluster's identity, and not that of the cluster under test, which answers `expired` for such an ID.

## Fix

Every gateway call of `verify` names the cluster. `TestGatewayPoolGetsNoTokenFromAnotherCluster` fails without the header. The checker is unchanged.
