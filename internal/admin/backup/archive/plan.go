package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
)

// listingParallelism hides the latency of remote storage.
const listingParallelism = 16

// Plan names what a restore of Timestamp reads.
type Plan struct {
	Timestamp int64
	// FirstTimestamp and LastTimestamp bound what its base copy can restore.
	FirstTimestamp, LastTimestamp int64
	Generation                    *api.ArchiveGeneration
	// ManifestNames has one element for each shard of Generation.
	ManifestNames []string
	segments      []segment
}

// segment is a period that the log of one generation covers on all its shards.
type segment struct {
	generation   *api.ArchiveGeneration
	after, until int64
}

// ListSpans returns the logs that have the changes of bounds, in the order in which to apply them.
func (p *Plan) ListSpans(bounds *api.Descriptor) (spans []*api.LogSpan) {
	for _, current := range p.segments {
		for shard := range uint32(len(current.generation.ShardStarts)) {
			if current.after < p.Timestamp && GetShardBounds(current.generation, shard).Overlaps(bounds.Start, bounds.End) {
				spans = append(spans, &api.LogSpan{GenerationId: current.generation.Id, Shard: shard, After: current.after, Until: min(current.until, p.Timestamp)})
			}
		}
	}
	return spans
}

// generation is what the destination has of an api.ArchiveGeneration.
type generation struct {
	*api.ArchiveGeneration
	// baseTimestamp is 0 unless every shard has a manifest.
	baseTimestamp int64
	manifestNames []string
	// logEnd is where the first shard's log ends or has a gap. expectedEnd shows how far it once reached.
	logEnd, expectedEnd int64
}

// PlanRestore returns how to restore timestamp. For 0 that is the latest restorable one, unless the
// archive shows that it has had later commits.
func (a *Archive) PlanRestore(ctx context.Context, timestamp int64) (*Plan, error) {
	ids, err := a.ListGenerationIDs(ctx)
	if err != nil {
		return nil, err
	}
	var later []*generation
	var damage error
	var nextPlan *Plan
	for _, id := range slices.Backward(ids) {
		current, err := a.loadGeneration(ctx, id)
		if errors.Is(err, ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return nil, err
		}
		later = append(later, current)
		switch plan := planFromBase(current, later); {
		case plan == nil:
		case timestamp == 0:
			return plan, checkLatest(plan, later, damage)
		case timestamp < plan.FirstTimestamp:
			nextPlan = plan
		case timestamp > plan.LastTimestamp:
			return nil, errors.Join(&gapError{timestamp, plan.LastTimestamp}, damage)
		default:
			plan.Timestamp = timestamp
			return plan, nil
		}
	}
	if nextPlan != nil {
		return nil, errors.Join(fmt.Errorf("archive does not reach back to %s: the first restorable timestamp is %s",
			FormatTimestamp(timestamp), FormatTimestamp(nextPlan.FirstTimestamp)), damage)
	}
	return nil, errors.Join(errors.New("archive is incomplete: it has no complete base copy together with the changes during that copy"), damage)
}

// gapError reports a timestamp above the end of the latest log that precedes it.
type gapError struct{ timestamp, lastTimestamp int64 }

func (e *gapError) Error() string {
	return fmt.Sprintf("archive does not reach %s: the last restorable timestamp before it is %s", FormatTimestamp(e.timestamp), FormatTimestamp(e.lastTimestamp))
}

// ExplainDamage adds to damage, which a restore of plan has met, the last timestamp that uses an earlier base copy.
func (a *Archive) ExplainDamage(ctx context.Context, plan *Plan, damage error) error {
	timestamp := plan.FirstTimestamp - 1
	_, err := a.PlanRestore(ctx, timestamp)
	if gap, isGap := errors.AsType[*gapError](err); isGap {
		timestamp = gap.lastTimestamp
	} else if err != nil {
		return damage
	}
	return fmt.Errorf("%w; the previous base copy restores up to --as-of %s", damage, FormatTimestamp(timestamp))
}

// planFromBase follows the logs of generations for as long as they connect. It returns nil if base cannot be restored.
func planFromBase(base *generation, generations []*generation) *Plan {
	plan := &Plan{FirstTimestamp: base.baseTimestamp, LastTimestamp: base.StartTimestamp, Generation: base.ArchiveGeneration, ManifestNames: base.manifestNames}
	for {
		index := slices.IndexFunc(generations, func(next *generation) bool {
			return next.Feed.GetId() == base.Feed.GetId() && next.StartTimestamp <= plan.LastTimestamp && next.logEnd > plan.LastTimestamp
		})
		if index < 0 {
			break
		}
		next := generations[index]
		plan.segments, plan.LastTimestamp = append(plan.segments, segment{next.ArchiveGeneration, plan.LastTimestamp, next.logEnd}), next.logEnd
	}
	if plan.Timestamp = plan.LastTimestamp; base.baseTimestamp == 0 || plan.LastTimestamp < base.baseTimestamp {
		return nil
	}
	return plan
}

func checkLatest(plan *Plan, generations []*generation, damage error) error {
	for _, current := range generations {
		// The cluster starts a generation, and a new feed, only above what it has archived.
		if expected := max(current.expectedEnd, current.StartTimestamp); damage == nil && expected > plan.LastTimestamp {
			damage = fmt.Errorf("archive has a gap or an incomplete base copy before %s, in %s", FormatTimestamp(expected), formatNumber(current.Id))
		}
	}
	if damage == nil {
		return nil
	}
	return fmt.Errorf("%w; the last restorable timestamp is --as-of %s", damage, FormatTimestamp(plan.LastTimestamp))
}

func (a *Archive) loadGeneration(ctx context.Context, id int64) (*generation, error) {
	description := &api.ArchiveGeneration{}
	if err := a.readMessage(ctx, path.Join(formatNumber(id), generationName), description); err != nil {
		return nil, err
	}
	return a.listGeneration(ctx, description)
}

func (a *Archive) listGeneration(ctx context.Context, description *api.ArchiveGeneration) (*generation, error) {
	g, directory := &generation{ArchiveGeneration: description, logEnd: math.MaxInt64}, formatNumber(description.Id)
	var err error
	g.manifestNames, g.baseTimestamp, err = a.listManifests(ctx, g.Id, len(g.ShardStarts))
	if slices.Contains(g.manifestNames, "") {
		g.baseTimestamp = 0
	}
	if err == nil {
		err = a.listNumbers(ctx, path.Join(directory, endDirectory), 1, func(_ string, numbers []int64) { g.expectedEnd = numbers[0] })
	}
	if err != nil {
		return nil, err
	}
	logs := make([]shardLog, len(g.ShardStarts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listingParallelism)
	for shard := range logs {
		group.Go(func() (err error) {
			logs[shard], err = a.listLog(ctx, g.Id, uint32(shard), g.StartTimestamp)
			logs[shard].objects = nil
			return err
		})
	}
	err = group.Wait()
	lastTimestamp := int64(math.MaxInt64)
	for _, log := range logs {
		g.logEnd, lastTimestamp = min(g.logEnd, log.end), min(lastTimestamp, log.lastTimestamp)
	}
	g.expectedEnd = max(g.expectedEnd, lastTimestamp)
	return g, err
}
