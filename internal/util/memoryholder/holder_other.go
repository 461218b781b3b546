//go:build !(linux && amd64)

package memoryholder

import "os"

// Start does nothing on this platform.
func Start(*os.File) (stop func(), err error) { return func() {}, nil }
