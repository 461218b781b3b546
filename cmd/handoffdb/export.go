package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/bulk"
	"github.com/handoffdb/handoffdb/internal/admin/bulk/rowfile"
	"github.com/handoffdb/handoffdb/internal/util/atomicfile"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// exportJob is one run of "export".
type exportJob struct {
	format   rowfile.Format
	bounds   rangeFlags
	part     string
	timeout  time.Duration
	rowCount atomic.Int64
}

func init() {
	job := &exportJob{}
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the rows of one instant to a JSON lines or CSV file",
		Long: `Write the rows of one instant to FILE, or to standard output for "-", in key order and without locks.
FILE is replaced only once the export is complete. "import" reads it back byte for byte.`,
		Example: `  handoffdb export --cluster D accounts.csv --start account/ --end account0`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return job.exportFile(command, arguments[0]) },
	}
	addClientFlags(command)
	addPriorityFlag(command, client.PriorityBatch)
	command.Flags().Var(&job.format, "format", "syntax of the file (default: csv for *.csv, otherwise jsonl)")
	command.Flags().StringVar(&job.part, "part", "", "export this `line` of \"export-plan create\"")
	command.Flags().DurationVar(&job.timeout, "timeout", 0, "how long to wait for further rows; 0 is unlimited")
	job.bounds.register(command)
	command.MarkFlagsMutuallyExclusive("part", "start")
	command.MarkFlagsMutuallyExclusive("part", "end")

	plan := &cobra.Command{Use: "export-plan", Short: "Divide the export of one instant among processes"}
	addClientFlags(plan)
	plan.AddCommand(newExportPlanCreateCommand(), newExportPlanDeleteCommand())
	rootCommand.AddCommand(command, plan)
}

func (j *exportJob) String() string { return fmt.Sprintf("exporting: %d rows", j.rowCount.Load()) }

func (j *exportJob) exportFile(command *cobra.Command, path string) (err error) {
	if j.timeout < 0 {
		return fmt.Errorf("--timeout is %v, expected at least 0", j.timeout)
	}
	j.format = cmp.Or(j.format, rowfile.GetDefaultFormat(path))
	var part bulk.Part
	if command.Flags().Changed("part") {
		part, err = bulk.ParsePart(j.part)
	} else {
		part.Start, part.End, err = j.bounds.parseBounds()
	}
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = runBulkAction(command.Context(), func(ctx context.Context, database *client.Client, _ *admin.Admin) error {
		defer startProgressReports(command, j)()
		if isRedirected, err := interruptible.Call(ctx, path, func() (bool, error) { return isStandardOutput(path), nil }, nil); err != nil {
			return err
		} else if isRedirected {
			path = standardStreamPath
		}
		rows := limitProgressWait(ctx, "export", j.timeout, func(ctx context.Context) iter.Seq2[client.Row, error] {
			if part.Snapshot != nil {
				return part.Scan(ctx, database)
			}
			return database.Scan(ctx, part.Start, part.End)
		})
		return writeOutput(ctx, path, func(file *os.File) error { return j.writeRows(interruptible.NewFile(ctx, file), rows) })
	})
	if err != nil || path == standardStreamPath {
		return err
	}
	return printRowCount(command, "Exported", j.rowCount.Load(), startTime)
}

func isStandardOutput(path string) bool {
	target, targetErr := os.Stat(path)
	output, outputErr := os.Stdout.Stat()
	return targetErr == nil && outputErr == nil && os.SameFile(target, output)
}

// descriptorPathPattern matches the links to a file that the shell has opened, perhaps for appending.
var descriptorPathPattern = regexp.MustCompile(`^/(dev|proc/\d+(/task/\d+)?)/fd/\d+$`)

// resolveLinks returns the absolute path of the file that path names, which may be absent, or one of
// descriptorPathPattern. It joins no unresolved paths, since ".." after a link is not the link's directory.
func resolveLinks(path string) (string, error) {
	const maxLinkCount = 40
	directory, err := os.Getwd()
	if filepath.IsAbs(path) {
		err = nil
	}
	for count := 0; err == nil; count++ {
		if count == maxLinkCount {
			return "", fmt.Errorf("%s follows over %d symbolic links", path, maxLinkCount)
		}
		if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path
		}
		parent, name := filepath.Split(path)
		if directory, err = filepath.EvalSymlinks(parent); err != nil {
			break
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		if err != nil || descriptorPathPattern.MatchString(path) {
			break
		}
		path = target
	}
	return path, err
}

// writeOutput replaces a regular file atomically, also through a symbolic link, and streams to anything else.
func writeOutput(ctx context.Context, path string, writeContent func(*os.File) error) error {
	if path == standardStreamPath {
		return writeContent(os.Stdout)
	}
	var target string
	var isReplaced bool
	if err := interruptible.Run(ctx, path, func() (err error) {
		target, err = resolveLinks(path)
		info, statErr := os.Lstat(target)
		isReplaced = !descriptorPathPattern.MatchString(target) && (statErr != nil || info.Mode().IsRegular())
		return err
	}); err != nil {
		return err
	}
	if isReplaced {
		return atomicfile.WriteInterruptibly(ctx, target, 0o600, writeContent)
	}
	file, err := interruptible.OpenFile(ctx, target, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	return cmp.Or(writeContent(file), interruptible.NewFile(ctx, file).Close())
}

func (j *exportJob) writeRows(output io.Writer, rows iter.Seq2[client.Row, error]) error {
	writer := rowfile.NewWriter(output, j.format)
	for row, err := range rows {
		if err == nil {
			err = writer.WriteRow(row.Key, row.Value)
		}
		if err != nil {
			return err
		}
		j.rowCount.Add(1)
	}
	return writer.Flush()
}

func newExportPlanCreateCommand() *cobra.Command {
	var bounds rangeFlags
	var maxCount int
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "create",
		Short: `Open a snapshot, and print one line for each "export --part"`,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			start, end, err := bounds.parseBounds()
			if err != nil {
				return err
			} else if maxCount < 1 {
				return fmt.Errorf("--parts is %d, expected at least 1", maxCount)
			}
			return runBulkAction(command.Context(), func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
				parts, err := bulk.PlanParts(ctx, database, cluster.GetRouter(), start, end, maxCount, lifetime)
				if err != nil {
					return err
				}
				var lines []string
				for _, part := range parts {
					lines = append(lines, part.String())
				}
				return printResult(command, map[string]any{"parts": lines}, func(output io.Writer) {
					for _, line := range lines {
						fmt.Fprintln(output, line)
					}
				})
			})
		},
	}
	bounds.register(command)
	command.Flags().IntVar(&maxCount, "parts", 8, "`count` of parts, if the range has that many partitions")
	command.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "how long the cluster keeps the snapshot, at most 24h")
	return command
}

func newExportPlanDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delete PART",
		Short: "Close the snapshot of a plan, given any of its parts",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			part, err := bulk.ParsePart(arguments[0])
			if err != nil {
				return err
			}
			return runBulkAction(command.Context(), func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
				return part.DeletePlan(ctx, database, cluster.GetRouter())
			})
		},
	}
}
