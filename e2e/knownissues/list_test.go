//go:build linux

package knownissues

// The scripts start in this order, so the longest are first. One that mostly sleeps takes two CPUs.
var knownIssues = []knownIssue{
	{name: "wide-snapshot-delays-payments", reason: `BUG: the slowest payment took`},
	{name: "named-snapshot-delays-payments", reason: `BUG: the slowest payment took`},
	{name: "long-key-prefix-slows-conditions", reason: `BUG: the commit with \d+ conditions ended .* is unknown`},
	// The fault model of docs/failures.md has this case.
	{name: "recover-report-omits-half-payment", reason: `expected a total of 200, and the report omits the payment`},
	{name: "restart-after-peer-death-blocks-partition", reason: `with two of three replicas running, the partition accepted no write`, cpuCount: 2},

	{name: "short-s3-outage-ends-restore", isFixed: true, cpuCount: 2},
	{name: "deletes-exhaust-small-disks", isFixed: true},
	{name: "s3-base-copy-uses-reserve", isFixed: true},
	{name: "authority-replacement-stalls-archive", isFixed: true, cpuCount: 2},
	{name: "blocked-mount-stalls-archive", isFixed: true, cpuCount: 2},
	{name: "cut-link-stalls-archive", isFixed: true, cpuCount: 2},
	{name: "old-disk-asks-replaced-learner", isFixed: true},
	{name: "range-restore-fills-live-disk", isFixed: true},
}
