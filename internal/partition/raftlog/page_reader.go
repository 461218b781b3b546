package raftlog

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/disk/logstore"
)

// maxLoadedPageCount lets each other replica, also during a move, read at its own index.
const maxLoadedPageCount = 4

// pageReader reads a retained log for the followers that catch up, so that the loop
// never waits for the disk. It keeps a page until its last entry is taken.
type pageReader struct {
	retained *retainedLog
	loop     *eventloop.Loop
	runtime  env.Runtime
	// handleRead is called after each read. A failed one has raised the log's base.
	handleRead func()
	// loaded is in the order of the requests.
	loaded []*loadedPage
}

type loadedPage struct {
	logstore.Range
	// entries is nil while the page is being read.
	entries []Entry
}

// takeEntries returns about maxBytes of entries from firstIndex, which must be on the
// disk. It returns nil if they are yet to be read.
func (p *pageReader) takeEntries(firstIndex uint64, maxBytes int) []Entry {
	page := p.loadPage(p.retained.pages[p.retained.countPagesThrough(firstIndex-1)])
	if page.entries == nil {
		return nil
	}
	remaining := page.entries[firstIndex-page.BaseIndex-1:]
	entries := LimitEntries(remaining, maxBytes)
	if len(entries) == len(remaining) {
		p.unloadPage(page)
	}
	return entries
}

// loadPage starts to read stored, unless it has done so.
func (p *pageReader) loadPage(stored logstore.Page) *loadedPage {
	if index := slices.IndexFunc(p.loaded, func(page *loadedPage) bool { return page.Range == stored.Range }); index >= 0 {
		return p.loaded[index]
	}
	if len(p.loaded) == maxLoadedPageCount {
		p.unloadPage(p.loaded[0])
	}
	page, store := &loadedPage{Range: stored.Range}, p.retained.store
	p.loaded = append(p.loaded, page)
	p.runtime.Go(func() {
		entries := DecodeEntries(stored.BaseIndex+1, store.Read(stored))
		p.loop.Post(func() {
			if page.entries = entries; len(entries) == 0 {
				p.unloadPage(page)
				p.retained.releaseThrough(stored.LastIndex)
			}
			p.handleRead()
		})
	})
	return page
}

func (p *pageReader) unloadPage(page *loadedPage) {
	p.loaded = slices.DeleteFunc(p.loaded, func(other *loadedPage) bool { return other == page })
}

// unloadThrough drops the pages without an entry above index.
func (p *pageReader) unloadThrough(index uint64) {
	p.loaded = slices.DeleteFunc(p.loaded, func(page *loadedPage) bool { return page.LastIndex <= index })
}
