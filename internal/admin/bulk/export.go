package bulk

import (
	"context"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"iter"
	"strings"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/router"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// Part is a key range of a snapshot that any process can read.
type Part struct {
	Snapshot   client.SnapshotToken
	Start, End []byte
}

// PlanParts opens a snapshot of [start, end), and divides it into up to maxCount parts with equally many partitions.
func PlanParts(ctx context.Context, database *client.Client, routes *router.Router, start, end []byte, maxCount int, timeout time.Duration) ([]Part, error) {
	spans, err := routes.LookupRange(ctx, start, end, 0)
	if err != nil {
		return nil, err
	}
	token, _, err := database.OpenDetachedSnapshot(ctx, start, end, timeout)
	if err != nil {
		return nil, err
	}
	parts := []Part{{token, start, end}}
	for index, count := 1, min(maxCount, len(spans)); index < count; index++ {
		bound := spans[index*len(spans)/count].Start
		parts[index-1].End = bound
		parts = append(parts, Part{token, bound, end})
	}
	return parts, nil
}

// String ends with a checksum, since a damaged bound would omit rows.
func (p Part) String() string {
	encode := base64.RawURLEncoding.EncodeToString
	text := fmt.Sprintf("part.%s.%s.%s.", encode(p.Snapshot), encode(p.Start), encode(p.End))
	return fmt.Sprintf("%s%08x", text, crc32.ChecksumIEEE([]byte(text)))
}

// ParsePart is the inverse of Part.String.
func ParsePart(text string) (part Part, err error) {
	if fields := strings.Split(text, "."); len(fields) == 5 {
		// The comparison below detects the errors.
		part.Snapshot, _ = base64.RawURLEncoding.DecodeString(fields[1])
		part.Start, _ = base64.RawURLEncoding.DecodeString(fields[2])
		part.End, _ = base64.RawURLEncoding.DecodeString(fields[3])
	}
	if part.String() != text {
		return Part{}, fmt.Errorf(`part is %.60q, expected a line that "export-plan create" has printed`, text)
	}
	return part, nil
}

// Scan yields the rows of the part in key order. An error is yielded last.
func (p Part) Scan(ctx context.Context, database *client.Client) iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for start := p.Start; ; {
			page, err := database.ScanDetachedSnapshot(ctx, p.Snapshot, &api.RangeRead{Start: start, End: p.End})
			if err != nil {
				yield(client.Row{}, err)
				return
			}
			for _, row := range page.Rows {
				if !yield(client.Row{Key: row.Key, Value: row.Value}, nil) {
					return
				}
			}
			if start = page.ResumeKey; len(start) == 0 {
				return
			}
		}
	}
}

// DeletePlan returns once all partitions have closed the snapshot of the part.
func (p Part) DeletePlan(ctx context.Context, database *client.Client, routes *router.Router) error {
	// This checks the token, but only queues the requests.
	if err := database.CloseDetachedSnapshot(ctx, p.Snapshot); err != nil {
		return err
	}
	state, err := txnclient.DecodeSnapshotToken(p.Snapshot)
	if err != nil || state.IsNamed || !api.IsBeforeEnd(state.Start, state.End) {
		return err
	}
	return txnclient.UnpinRange(ctx, routes, state.SnapshotId, state.PinnedStart, state.PinnedEnd)
}
