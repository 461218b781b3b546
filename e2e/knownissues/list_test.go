//go:build linux

package knownissues

const archiveLagReason = `BUG: the archive's lag is`

// The scripts start in this order, so the longest are first. One that mostly sleeps takes two CPUs.
var knownIssues = []knownIssue{
	{name: "range-restore-fills-live-disk", reason: `BUG: 15 s after the end of the restore, writes still fail`},
	{name: "slow-upload-never-completes", reason: `BUG: no base copy is complete: \(killed`, cpuCount: 2},
	{name: "stalled-download-blocks-restore", reason: `BUG: the restore of 2.7 MB has not completed: \(killed`, cpuCount: 2},
	{name: "old-disk-asks-replaced-learner", isFixed: true},
	// The fault model of docs/failures.md has this case.
	{name: "recover-report-omits-half-payment", reason: `expected a total of 200, and the report omits the payment`},

	{name: "restart-after-peer-death-blocks-partition", reason: `with two of three replicas running, the partition accepted no write`},
	{name: "deletes-exhaust-small-disks", reason: `BUG: a node has too little space to flush`, isIntermittent: true},

	{name: "many-clients-collapse-goodput", reason: `BUG: the goodput is`, isIntermittent: true},
	{name: "large-commits-delay-payments", reason: `BUG: the slowest payment took`, isIntermittent: true},
	{name: "large-entry-delays-payments", reason: `BUG: the slowest payment took`, isIntermittent: true},
	{name: "concurrent-large-commits-delay-payments", reason: `BUG: the slowest payment took`, isIntermittent: true},
	{name: "wide-snapshot-delays-payments", reason: `BUG: the slowest payment took`, isIntermittent: true},

	{name: "authority-replacement-stalls-archive", reason: archiveLagReason, cpuCount: 2},
	{name: "blocked-mount-stalls-archive", reason: archiveLagReason, cpuCount: 2},
	{name: "cut-link-stalls-archive", reason: archiveLagReason, cpuCount: 2},
	{name: "s3-base-copy-uses-reserve", reason: `BUG: a write failed during the base copy: .*disk is full`, cpuCount: 2},
	{name: "damage-error-lacks-restorable-timestamp", reason: `BUG: the error names no restorable timestamp`, cpuCount: 2},
	{name: "archive-fails-on-object-lock-bucket", reason: `BUG: the archive has not started: .*Object Lock`, cpuCount: 2},
}
