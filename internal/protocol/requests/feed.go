package requests

import (
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
)

func visitReadChanges(request *api.Request, visitor ScopeVisitor) {
	for _, query := range request.GetReadChanges().GetQueries() {
		visitor.VisitRange(KeyRead, query.Start, query.End)
	}
}

func validateGetFeeds(c requestCheck, _ *api.Request) error {
	if c.partition.Id != api.MetadataPartitionID {
		return fmt.Errorf("the catalog of feeds is in the metadata partition, not in partition %d", c.partition.Id)
	}
	return nil
}

func (c *requestCheck) checkFeed(feed *api.Feed) {
	c.checkKnownFields(feed)
	c.record(feed.Validate())
}

func validateUpdateFeed(c requestCheck, request *api.Request) error {
	c.record(validateGetFeeds(c, request))
	switch step := request.GetUpdateFeed().GetStep().(type) {
	case nil:
		c.record(errors.New("feed update has no known step"))
	case *api.UpdateFeed_Add:
		c.checkFeed(step.Add)
	}
	return c.err
}

func validateSyncFeeds(c requestCheck, request *api.Request) error {
	sync := request.GetSyncFeeds()
	if sync.GetCatalog() == nil || c.partition.Id == api.MetadataPartitionID {
		return errors.New("the registration of feeds needs a catalog and a user partition")
	}
	c.checkKnownFields(sync)
	c.checkKnownFields(sync.Catalog)
	c.checkCount("feeds", len(sync.Catalog.Feeds), api.MaxFeedCount)
	c.checkCount("requested IDs", len(sync.Catalog.RequestedIds), 0)
	for _, feed := range sync.Catalog.Feeds {
		c.checkFeed(feed)
	}
	return c.err
}

func validateCheckForks(c requestCheck, request *api.Request) error {
	if request.GetCheckForks() == nil || c.partition.Id == api.MetadataPartitionID {
		return errors.New("the check of forks needs a feed and a user partition")
	}
	c.checkKnownFields(request.GetCheckForks())
	c.checkCount("checked forks", len(request.GetCheckForks().CheckedIds), api.MaxCheckedForks)
	return c.err
}

func validateReadChanges(c requestCheck, request *api.Request) error {
	queries, byteCount, progressCount := request.GetReadChanges().GetQueries(), 0, 0
	for _, query := range queries {
		c.record(api.ValidateRange(query.Start, query.End))
		if id := query.Position.GetTransactionId(); len(id) > 0 {
			c.checkID(id)
		}
		if byteCount += int(query.MaxBytes); query.RequiresProgress {
			progressCount++
		}
	}
	c.checkCount("queries", len(queries), api.MaxChangeQueries)
	c.checkCount("bytes to read", byteCount, api.MaxChangeBytes)
	c.checkCount("queries that require progress", progressCount, 1)
	return c.err
}
