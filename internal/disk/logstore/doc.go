// Package logstore keeps committed log entries on disk for the replicas that lack them.
//
// Every replica retains the applied entries that another member has not acknowledged, so any of
// them can lead when an absent one returns. Beyond 16 MiB per replica or 32 MiB per node, and
// before each checkpoint, a background job passes them to Write.
//
// An immutable file holds checksummed pages of up to 256 KiB, each of one partition and one term.
// It begins with their index, which is all that Open reads. A file is deleted once all its pages
// are released, or earlier, oldest first, to stay within the disk budget.
//
// The entries are expendable: a replica that cannot get them receives a snapshot. So
// no disk error is fatal. All methods are safe for concurrent use, and only Open, Write
// and Read block. See journal/retained-log.md.
package logstore
