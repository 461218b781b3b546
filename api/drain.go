package api

import "time"

// DrainTimeout is how long a drain may go without progress. Its total time grows with the
// open transactions, so that is not limited.
const DrainTimeout = 10 * time.Second
