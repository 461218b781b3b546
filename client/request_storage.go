package client

import (
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// requestStorage holds the messages of a participant's only request in flight. The network retains none of
// them, so the next request overwrites them, and a committed transaction leaves them to a later one.
type requestStorage struct {
	request       api.Request
	header        api.TransactionHeader
	statementBody api.Request_Statement
	statement     api.Statement
	keys          [typicalRowCount]*api.KeyRead
	commitBody    api.Request_Commit
	commit        api.Commit
}

var requestStoragePool = sync.Pool{New: func() any { return &requestStorage{} }}

func (p *participant) getStorage() *requestStorage {
	if p.storage == nil {
		p.storage = requestStoragePool.Get().(*requestStorage)
	}
	return p.storage
}

// releaseStorage requires that nothing reads the request of p.call any more.
func (p *participant) releaseStorage() {
	if p.storage != nil {
		*p.storage = requestStorage{}
		requestStoragePool.Put(p.storage)
		p.storage, p.call.Request = nil, nil
	}
}

func (s *requestStorage) wrapStatement(statement *api.Statement) *api.Request {
	s.statementBody.Statement, s.request = statement, api.Request{Body: &s.statementBody}
	return &s.request
}

func (s *requestStorage) wrapCommit(commit *api.Commit) *api.Request {
	s.commitBody.Commit, s.request = commit, api.Request{Body: &s.commitBody}
	return &s.request
}
