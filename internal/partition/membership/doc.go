// Package membership decides how the voters and learners of a partition change.
//
// PlanChange, PlanMove and ApplyChange are pure functions. The leader logs the resulting descriptor,
// and must not plan again until it is applied: each entry carries a whole descriptor, so changes
// cannot overlap each other, a split or a handoff. Only LaggingRegistry is safe for concurrent use.
//
// # Changes of members
//
// Raft counts the voters of the applied descriptor. A descriptor names the generation and term of
// the entry that changed its members, so a replica without a leader takes that entry's commit from
// the directory. A move adds a learner, promotes it, and removes the source. The voter count
// changes by moves without a source or a destination. The numbers below are for three replicas.
//
// A move has four voters for a while. If its source and destination share a zone or region, a quorum of
// three would need that one. Such a move uses Raft's joint configuration instead, in which any
// three voters are a quorum, and so are the two that the move does not touch. It ends with the
// demotion of the source, which is promoted again if only two voters remain.
//
// Four voters in three zones have that problem too, so two replicas join or leave together (api.Resize). Both
// catch up as learners, and vote first in a joint configuration of the three and the five. A removal takes these steps backward.
//
// Invariant: the only change of a joint descriptor's members is the demotion of those that leave.
//
// # Absent voters
//
// A voter that has been unhealthy for the dead timeout, 5 s by default, becomes a learner, which
// lets the others recover from a restart without it. That costs no availability only if they are
// all needed either way. The leader's own view cannot show that: its link may be cut, or the other
// voters be gone too. It therefore proposes a demotion only when a remaining voter answers a
// heartbeat, and finds the node dead as well. If that voter instead reaches more replicas for a
// second, it becomes the leader. A voter that has proved its clean stop (package cleanstop) is not demoted.
// The metadata partition stores those proofs, so its five replicas in a cluster with three have none. It demotes a stopping voter at once.
//
// The leader promotes the learner as soon as it answers again without having lost data, before it
// has caught up. The other two voters still commit by themselves, and the third vote lets the
// partition elect a leader after another crash. A learner that would become the second or the
// fourth voter makes the quorum larger, so it must catch up first. With five replicas, an acknowledgement
// needs three copies anyway, so the fourth and the fifth voter are promoted early too.
//
// # Lagging voters
//
// A replica that was promoted early is a lagging voter until it has caught up. Raft treats it like
// any voter, and whatever would make the partition depend on it must wait. Drains, the end of a
// move, demotions of other voters, switches, the order of campaigns, balancing and readiness all
// consult the list. The leader keeps it, and sends it with every append and heartbeat, so that its
// successor has it too. No commit depends on it. See journal/early-promotion.md.
package membership
