package admin

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/feedclient"
)

// ListFeeds needs the metadata partition, and format.ChangeFeeds.
func (a *Admin) ListFeeds(ctx context.Context) ([]*api.Feed, error) {
	catalog, err := feedclient.GetCatalog(ctx, a.router, "")
	return catalog.GetFeeds(), err
}
