package api

import (
	"fmt"
	"regexp"
	"strings"
	"time"
)

const (
	// MaxFeedCount bounds the feeds of a cluster, which are part of each partition's state record.
	MaxFeedCount = 64
	// ArchiveFeedPrefix begins the names that are reserved for the feed of the archive.
	ArchiveFeedPrefix = "handoffdb.archive."
	// MaxChangeQueries bounds the queries of one ReadChanges.
	MaxChangeQueries = 256
	// MaxChangeBytes bounds the sum of their ChangeQuery.MaxBytes.
	MaxChangeBytes = 2 << 20
	// MaxCheckedForks bounds the IDs of one CheckForks.
	MaxCheckedForks = 256
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)

// ValidateFeedName checks the name of a feed.
func ValidateFeedName(name string) error { return validateName("feed", name) }

func validateName(kind, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s name is %.80q, expected 1 to 64 letters, digits, '_', '.' or '-', starting with a letter or digit", kind, name)
	}
	return nil
}

// Validate checks the parameters of a new feed.
func (f *Feed) Validate() error {
	switch err := ValidateRange(f.Start, f.End); {
	case err != nil:
		return err
	case !IsBeforeEnd(f.Start, f.End):
		return fmt.Errorf("range [%q, %q) is empty", f.Start, f.End)
	case f.Retention < int64(time.Second):
		return fmt.Errorf("retention is %v, expected at least 1s", time.Duration(f.Retention))
	case f.MaxPartitionBytes == 0:
		return fmt.Errorf("feed %q has a limit of 0 bytes per partition", f.Name)
	}
	return ValidateFeedName(f.Name)
}

// GetBounds returns a descriptor with only the range of the feed.
func (f *Feed) GetBounds() *Descriptor { return &Descriptor{Start: f.Start, End: f.End} }

// IsOfArchive reports whether f is the feed of an archive.
func (f *Feed) IsOfArchive() bool { return strings.HasPrefix(f.GetName(), ArchiveFeedPrefix) }

// IsUnchecked reports whether f is a fork since which the archive has not compared its destination with the feed.
func (f *Fork) IsUnchecked() bool { return f.GetUncheckedAfter() != 0 }

// FindByName returns the feed with name, or nil.
func (c *FeedCatalog) FindByName(name string) *Feed {
	for _, feed := range c.GetFeeds() {
		if feed.Name == name {
			return feed
		}
	}
	return nil
}

// FindByID returns the feed with id, or nil.
func (c *FeedCatalog) FindByID(id uint64) *Feed {
	for _, feed := range c.GetFeeds() {
		if feed.Id == id {
			return feed
		}
	}
	return nil
}
