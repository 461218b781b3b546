package transport

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/handoffdb/handoffdb/api"
)

// programName identifies this process in the hello of a client. Escaped, it fits any hello.
var programName = fmt.Sprintf("%.24s[%d]", getExecutableName(), os.Getpid())

func getExecutableName() string {
	path, _ := os.Executable() // Without it, the name is ".".
	return filepath.Base(path)
}

// describeClient returns "PROGRAM[PID]@ADDRESS (CERTIFICATE)" for an accepted session.
func (s *session) describeClient(address string) string {
	program := s.hello.Program[:min(len(s.hello.Program), api.MaxClientNameBytes)]
	name := cmp.Or(program, "unknown") + "@" + address
	if state := getTLSState(s.stream); state != nil && len(state.VerifiedChains) > 0 {
		name += " (" + state.VerifiedChains[0][0].Subject.CommonName + ")"
	}
	return name
}

// GetClientName implements env.NamedSender for the accepted connection of a client.
func (c *Conn) GetClientName() string { return c.clientName }
