//go:build linux

package knownissues

var knownIssues = []knownIssue{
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
}
