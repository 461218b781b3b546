package requests

import (
	"github.com/handoffdb/handoffdb/api"
)

// KeyAccess is a set of the ways in which a request uses a key.
type KeyAccess uint8

const (
	// KeyRead means that the response or the outcome can depend on the row.
	KeyRead KeyAccess = 1 << iota
	// KeyWrite means that the request changes the row, or locks it exclusively.
	KeyWrite
)

// ScopeVisitor receives the keys and transactions that a request uses. They need not be valid.
type ScopeVisitor interface {
	VisitKey(access KeyAccess, key []byte)
	// VisitRange receives [start, end). An empty end is the end of the key space.
	VisitRange(access KeyAccess, start, end []byte)
	// VisitTransaction receives an ID whose transaction the request continues, ends or reports.
	VisitTransaction(id []byte)
}

// VisitScope passes all that request uses to visitor. It returns false if the type of request
// declares no scope, and so may affect or reveal any key or transaction.
func VisitScope(request *api.Request, visitor ScopeVisitor) bool {
	visitScope := Describe(request).visitScope
	if visitScope != nil {
		visitScope(request, visitor)
	}
	return visitScope != nil
}

// GetReadAccess returns the access of a transaction's read of one key.
func GetReadAccess(isForUpdate bool) KeyAccess {
	if isForUpdate {
		return KeyRead | KeyWrite
	}
	return KeyRead
}

func visitMutations(mutations []*api.Mutation, visitor ScopeVisitor) {
	for _, mutation := range mutations {
		switch mutation.Kind {
		case api.MutationKind_MUTATION_KIND_PUT, api.MutationKind_MUTATION_KIND_DELETE:
			visitor.VisitKey(KeyWrite, mutation.Key)
		case api.MutationKind_MUTATION_KIND_ADD:
			// Even without a floor or ceiling, an overflow reveals the value.
			visitor.VisitKey(KeyRead|KeyWrite, mutation.Key)
		case api.MutationKind_MUTATION_KIND_REQUIRE_ABSENT, api.MutationKind_MUTATION_KIND_REQUIRE_PRESENT, api.MutationKind_MUTATION_KIND_REQUIRE_EQUAL:
			visitor.VisitKey(KeyRead, mutation.Key)
		default:
			visitor.VisitRange(KeyRead|KeyWrite, nil, nil)
		}
	}
}

func visitStatement(request *api.Request, visitor ScopeVisitor) {
	statement := request.GetStatement()
	visitor.VisitTransaction(statement.GetHeader().GetId())
	visitMutations(statement.GetMutations(), visitor)
	for _, read := range statement.GetKeys() {
		visitor.VisitKey(GetReadAccess(read.ForUpdate), read.Key)
	}
	if page := statement.GetRange(); page != nil {
		visitor.VisitRange(GetReadAccess(page.Delete), page.Start, page.End)
	}
}

func visitCommit(request *api.Request, visitor ScopeVisitor) {
	commit := request.GetCommit()
	visitor.VisitTransaction(commit.GetHeader().GetId())
	visitMutations(commit.GetMutations(), visitor)
	for _, condition := range commit.GetConditions() {
		visitor.VisitKey(KeyRead, condition.Key)
	}
}

func visitFinish(request *api.Request, visitor ScopeVisitor) {
	visitor.VisitTransaction(request.GetFinish().GetTransactionId())
}

func visitStatus(request *api.Request, visitor ScopeVisitor) {
	visitor.VisitTransaction(request.GetStatus().GetTransactionId())
}

func visitTransactions(ids [][]byte, visitor ScopeVisitor) {
	for _, id := range ids {
		visitor.VisitTransaction(id)
	}
}

func visitRelease(request *api.Request, visitor ScopeVisitor) {
	visitTransactions(request.GetRelease().GetTransactionIds(), visitor)
	visitTransactions(request.GetRelease().GetFencedIds(), visitor)
}

// visitKeepAlive omits the span, which only selects partitions.
func visitKeepAlive(request *api.Request, visitor ScopeVisitor) {
	visitTransactions(request.GetKeepAlive().GetTransactionIds(), visitor)
}

func visitRead(request *api.Request, visitor ScopeVisitor) {
	for _, key := range request.GetRead().GetKeys() {
		visitor.VisitKey(KeyRead, key)
	}
	if page := request.GetRead().GetRange(); page != nil {
		visitor.VisitRange(KeyRead, page.Start, page.End)
	}
}

func visitPin(request *api.Request, visitor ScopeVisitor) {
	visitor.VisitRange(KeyRead, request.PinRange.GetStart(), request.PinRange.GetEnd())
}

// visitNothing is the scope of a request that uses no row and no transaction.
func visitNothing(*api.Request, ScopeVisitor) {}
