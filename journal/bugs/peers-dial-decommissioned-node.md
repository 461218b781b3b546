# Refuted: peers keep dialing a decommissioned node

A lead from reading the code: a node keeps the address of a removed one, to tell it of its removal.

A link dials only while it has a message to send. `TestNodesSendNothingToStoppedDecommissionedNode` decommissions and kills a node in the simulator, and from 21 s later
no node or client sends it anything. It passed without a change. The sockets of real processes were not observed.
