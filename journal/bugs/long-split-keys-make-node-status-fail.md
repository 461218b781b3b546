# A healthy node with many long split keys was listed as unreachable

Found by a model tester, on real processes.

## Symptom

With 2,100 split keys of 4 KiB, writes worked, but `node list` showed the node as unreachable with `EOF`.

## Cause

A node's status held the descriptor of every replica, and exceeded the 16 MiB of a response.

## Fix

A request with `min_partition_id` gets a page of about 8 MiB, and the administrative client joins the pages. The other fields
come from the first page, so the version of the recovery lock still precedes all replicas.

A request without that field gets all replicas, since earlier commands would take a page for the whole status. They still fail
on such a node.

## Cost

The node collects its whole status for each page. A status below 8 MiB takes one request.

## Tests

`TestNodeStatusHasTheReplicasOfAllPages` fails without the fix. `TestStatusPagesFitInResponses` covers the node's side.
