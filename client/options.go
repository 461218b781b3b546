package client

import "time"

// TxnOption changes a setting of one transaction or snapshot.
type TxnOption func(*txnSettings)

type txnSettings struct {
	timeout                        time.Duration
	canRebuild, expiresWhenIdle    bool
	renewsSnapshot, readsFollowers bool
}

// WithTimeout overrides Config.TransactionTimeout.
func WithTimeout(timeout time.Duration) TxnOption {
	return func(settings *txnSettings) { settings.timeout = timeout }
}

// WithoutRebuild has the effect of Config.DisableRebuild.
func WithoutRebuild() TxnOption {
	return func(settings *txnSettings) { settings.canRebuild = false }
}

// WithoutIdleExpiry lets the transaction keep its locks until its timeout, even if
// the client vanishes. By default they are released 10 seconds after the cluster
// last heard from the client, or after 1.5 seconds if they block another request.
func WithoutIdleExpiry() TxnOption {
	return func(settings *txnSettings) { settings.expiresWhenIdle = false }
}

// WithRenewal has the effect of Config.RenewSnapshots. A transaction ignores it.
func WithRenewal() TxnOption {
	return func(settings *txnSettings) { settings.renewsSnapshot = true }
}

// WithFollowerReads makes OpenNamedSnapshot read from followers where they have the rows. Other calls ignore it.
func WithFollowerReads() TxnOption {
	return func(settings *txnSettings) { settings.readsFollowers = true }
}

// WithoutTokenReuseCheck has no effect. The cluster always detects a reused token of BeginDetached.
func WithoutTokenReuseCheck() TxnOption { return func(*txnSettings) {} }

func (c *Client) applyOptions(options []TxnOption) txnSettings {
	settings := txnSettings{timeout: c.config.TransactionTimeout, canRebuild: !c.config.DisableRebuild, expiresWhenIdle: true, renewsSnapshot: c.config.RenewSnapshots}
	for _, option := range options {
		option(&settings)
	}
	return settings
}
