package gateway

import (
	"errors"
	"net"
)

// readDeliveredBytes fails, since nodes run on Linux. This file lets the package compile on macOS.
func readDeliveredBytes(*net.TCPConn) (int64, error) { return 0, errors.ErrUnsupported }
