package security

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
)

// AuthorizeScope decides whether a restricted caller may use all that visitScope passes to its
// visitor. visitScope returns false if the request is not limited to that.
func (c *Caller) AuthorizeScope(visitScope func(requests.ScopeVisitor) bool) error {
	check := scopeCheck{caller: c}
	if !visitScope(&check) {
		return fmt.Errorf("certificate %q has key prefixes, but this request requires one without", c.Name)
	}
	return check.err
}

// scopeCheck is the requests.ScopeVisitor that keeps the first denial.
type scopeCheck struct {
	caller *Caller
	err    error
}

// findDeniedVerb names the first part of access for whose keys contains is false, or returns "".
func (c *scopeCheck) findDeniedVerb(access requests.KeyAccess, contains func(keySet) bool) string {
	switch {
	case c.err != nil:
	case access&requests.KeyWrite != 0 && !contains(c.caller.writableKeys):
		return "write"
	case access&requests.KeyRead != 0 && !contains(c.caller.readableKeys):
		return "read"
	}
	return ""
}

func (c *scopeCheck) VisitKey(access requests.KeyAccess, key []byte) {
	if verb := c.findDeniedVerb(access, func(set keySet) bool { return set.findRange(key) != nil }); verb != "" {
		c.err = fmt.Errorf("certificate %q has no %s prefix for key %.100q", c.caller.Name, verb, key)
	}
}

func (c *scopeCheck) VisitRange(access requests.KeyAccess, start, end []byte) {
	if verb := c.findDeniedVerb(access, func(set keySet) bool { return set.containsRange(start, end) }); verb != "" {
		c.err = fmt.Errorf("certificate %q has no %s prefix for all of range [%.100q, %.100q)", c.caller.Name, verb, start, end)
	}
}

func (c *scopeCheck) VisitTransaction(id []byte) {
	if c.err == nil && (len(id) != api.TransactionIDBytes || api.TransactionID(id).GetOwnerTag() != c.caller.OwnerTag) {
		c.err = fmt.Errorf("certificate %q does not own transaction %.24x: another caller or a client before format version 4 began it", c.caller.Name, id)
	}
}
