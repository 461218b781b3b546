package client

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txnclient"
)

// GetTransactionID returns the ID of the token's transaction.
func (token Token) GetTransactionID() (TransactionID, error) {
	state, err := token.decode()
	if err != nil {
		return TransactionID{}, err
	}
	return TransactionID(state.Id), nil
}

// AssignOwner turns a result of BeginDetached into that of a client whose certificate has tag.
func (token Token) AssignOwner(tag api.OwnerTag) (TransactionID, Token, error) {
	state, err := token.decode()
	if err != nil {
		return TransactionID{}, nil, err
	}
	id := tag.Mark(TransactionID(state.Id))
	state.Id = id[:]
	return id, txnclient.EncodeToken(state), nil
}
