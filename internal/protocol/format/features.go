package format

// The features, in alphabetical order. docs/formats.md describes each version.

// ChangeFeeds adds the catalog of feeds, change logs and their log entries.
const ChangeFeeds Feature = 4

// Forks adds the request and the log entries with which a partition records an api.Fork, and an archive checks it.
const Forks Feature = 5

// PieceReferences makes every base copy of an archive name its pieces in a listing.
const PieceReferences Feature = 5

// ClusterIdentity is absent only while a cluster with data of version 1 awaits its activation.
const ClusterIdentity Feature = 2

// ClusterPolicy stores and gossips an api.ClusterPolicy.
const ClusterPolicy Feature = 4

// ConditionReports lists several keys in an outcome, which a client passes on to the other participants.
const ConditionReports Feature = 4

// FiveVoters lets a partition grow to five voters, whose Raft messages carry recovery counts.
const FiveVoters Feature = 4

// IntentChanges lets a feed read committed intents, since every leader obeys an api.ChangePosition.ResumeKey.
const IntentChanges Feature = 5

// VolatileHandoffs keeps large handoffs out of the engine, since every replica ignores chunks whose beginning it lacks.
const VolatileHandoffs Feature = 5

// JointResizes changes between three and five voters in one joint quorum, which an api.Resize describes.
const JointResizes Feature = 5

// NamedSnapshots adds the catalog of snapshots, their pins and their log entries.
const NamedSnapshots Feature = 4

// OwnerTags admits certificates with key prefixes, whose transaction IDs have an api.OwnerTag.
const OwnerTags Feature = 4

// SessionLeases puts the session in prepare records and status queries, and adds subscriptions to records.
const SessionLeases Feature = 4

// PinFences keeps the IDs of closed snapshots whose pins may be in transit.
const PinFences Feature = 5

// RaftFrames sends the usual Raft messages of all partitions to a node in one peer message.
const RaftFrames Feature = 4

// RangeCopyFences lets the nodes execute a range copy, since all of them obey its api.RangeCopy.RunId.
const RangeCopyFences Feature = 5

// ReplicaChecks adds the log entry at which replicas compute their digests.
const ReplicaChecks Feature = 4

// RequestedIDs keeps the IDs of the latest creations in the catalogs of feeds and named snapshots.
const RequestedIDs Feature = 5

// ShiftedCampaigns changes which voter of a partition campaigns first. Voters that disagree on that split their votes.
const ShiftedCampaigns Feature = 5

// SplitOffRows keeps a replica that has missed a split until the new partitions have answered a
// peerpb.RangeQuery, and lets an unsafe recovery give them its rows.
const SplitOffRows Feature = 4

// StopReceipts keeps a cleanly stopped voter from being demoted, since all recoveries can read its receipt.
const StopReceipts Feature = 4

// TemporaryAborts lets a fence on start times replace the abort records of a partition with a full disk.
const TemporaryAborts Feature = 5
