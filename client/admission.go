package client

// checkAdmission refuses a new transaction before its first request if the router
// would shed it at any participant. Under overload most transactions end here, so this
// path must take no mutex that admitted transactions need. See journal/overload.md.
func (t *Txn) checkAdmission() error {
	if t.sequence > 0 || t.isDetached() {
		return nil
	}
	for _, p := range t.participants {
		if err := t.client.router.CheckAdmission(p.span.Id); err != nil {
			return t.convertRouterError(err)
		}
	}
	return nil
}
