package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/bulk"
	"github.com/handoffdb/handoffdb/internal/admin/bulk/rowfile"
	"github.com/handoffdb/handoffdb/internal/util/interruptible"
)

// standardStreamPath names standard input or output.
const standardStreamPath = "-"

// importJob is one run of "import".
type importJob struct {
	file      rowfile.ReadOptions
	loader    bulk.Loader
	shard     shardFlag
	firstLine int64
	// checkedLine is the progress of the first pass, or 0 after it.
	checkedLine atomic.Int64
}

func init() {
	job := &importJob{shard: shardFlag{1, 1}}
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Write the rows of a JSON lines or CSV file into the cluster",
		Long: `Write the rows of FILE, or of standard input for "-", in many transactions. A regular file is checked
completely before its first row is written. After an interruption, run the command again.`,
		Example: `  handoffdb import --cluster D accounts.csv`,
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return job.importFile(command, arguments[0]) },
	}
	addClientFlags(command)
	addPriorityFlag(command, client.PriorityBatch)
	flags := command.Flags()
	flags.Var(&job.file.Format, "format", "syntax of the file (default: csv for *.csv and *.tsv, otherwise jsonl)")
	flags.BoolVar(&job.file.HasNoHeader, "no-header", false, "the CSV file has a key and a value on each line, and no header")
	flags.BoolVar(&job.file.IgnoresOtherColumns, "ignore-other-columns", false, "skip the CSV columns other than key, value and encoding")
	flags.BoolVar(&job.loader.Overwrites, "overwrite", false, "replace the value of an existing key, instead of failing")
	flags.Var(&job.shard, "shard", "import only this share of the keys, so that N processes can load one file")
	flags.Int64Var(&job.firstLine, "from-line", 1, "skip the rows before this `line`, to resume an import")
	addParallelismFlag(command, &job.loader.Parallelism)
	rootCommand.AddCommand(command)
}

func (j *importJob) String() string {
	if line := j.checkedLine.Load(); line > 0 {
		return fmt.Sprintf("checking: line %d", line)
	}
	return fmt.Sprintf("importing: %d rows; --from-line %d resumes", j.loader.RowCount.Load(), j.getResumeLine())
}

func (j *importJob) getResumeLine() int64 { return max(j.firstLine, j.loader.LastLine.Load()+1) }

func (j *importJob) importFile(command *cobra.Command, path string) (err error) {
	if j.file.Format = cmp.Or(j.file.Format, rowfile.GetDefaultFormat(path)); j.file.HasNoHeader && j.file.Format != rowfile.FormatCSV {
		return errors.New("--no-header needs --format csv")
	}
	stopReports := sync.OnceFunc(startProgressReports(command, j))
	defer stopReports()
	input := os.Stdin
	if path != standardStreamPath {
		if input, err = interruptible.OpenFile(command.Context(), path, os.O_RDONLY, 0); err != nil {
			return err
		}
		defer interruptible.NewFile(command.Context(), input).Close()
	}
	startTime := time.Now()
	err = runBulkAction(command.Context(), func(ctx context.Context, database *client.Client, cluster *admin.Admin) error {
		if err := j.checkFile(ctx, input); err != nil {
			return fmt.Errorf("%s: %w; nothing was imported", path, err)
		}
		j.loader.Database, j.loader.Router = database, cluster.GetRouter()
		if err := j.loadFile(ctx, interruptible.NewFile(ctx, input)); err != nil {
			return fmt.Errorf("%s: %w; %d rows were imported, and --from-line %d resumes", path, err, j.loader.RowCount.Load(), j.getResumeLine())
		}
		return nil
	})
	if stopReports(); err != nil {
		return err
	}
	return printRowCount(command, "Imported", j.loader.RowCount.Load(), startTime)
}

// checkFile reads a regular file once without writing.
func (j *importJob) checkFile(ctx context.Context, input *os.File) error {
	defer j.checkedLine.Store(0)
	info, err := interruptible.Call(ctx, input.Name(), input.Stat, nil)
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	offset, err := input.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if err := rowfile.ReadRows(io.LimitReader(interruptible.NewFile(ctx, input), info.Size()), j.file, func(row rowfile.Row) error {
		j.checkedLine.Store(row.Line)
		return ctx.Err()
	}); err != nil {
		return err
	}
	_, err = input.Seek(offset, io.SeekStart)
	return err
}

func (j *importJob) loadFile(ctx context.Context, input io.Reader) error {
	err := j.loader.LoadRows(ctx, func(addRow func(rowfile.Row) error) error {
		return rowfile.ReadRows(input, j.file, func(row rowfile.Row) error {
			if row.Line < j.firstLine || !j.shard.containsKey(row.Key) {
				return ctx.Err()
			}
			return addRow(row)
		})
	})
	if conflict, isConflict := errors.AsType[*bulk.ConflictError](err); isConflict {
		return fmt.Errorf("line %d: %w, in the cluster or on an earlier line; --overwrite replaces it", conflict.Row.Line, err)
	}
	return err
}

func printRowCount(command *cobra.Command, pastTense string, rowCount int64, startTime time.Time) error {
	seconds := time.Since(startTime).Seconds()
	return printResult(command, map[string]any{"ok": true, "row_count": rowCount, "seconds": seconds}, func(output io.Writer) {
		fmt.Fprintf(output, "%s %d rows in %.2f s.\n", pastTense, rowCount, seconds)
	})
}

// shardFlag selects keys by their hash, so that all rows of a key keep their order.
type shardFlag struct{ number, count uint32 }

func (f *shardFlag) String() string { return fmt.Sprintf("%d/%d", f.number, f.count) }

func (f *shardFlag) Type() string { return "I/N" }

func (f *shardFlag) Set(value string) error {
	if _, err := fmt.Sscanf(value, "%d/%d", &f.number, &f.count); err != nil || f.String() != value || f.number < 1 || f.number > f.count {
		return errors.New("expected I/N with I from 1 to N, such as 2/8")
	}
	return nil
}

func (f *shardFlag) containsKey(key []byte) bool {
	return f.count == 1 || crc32.ChecksumIEEE(key)%f.count == f.number-1
}
