package requests

// copyRule is what a request does when it arrives twice, or after its sender has given up. A timeout fences nothing.
type copyRule struct {
	kind copyKind
	// detail names the fence.
	detail string
}

type copyKind uint8

const (
	copyIdempotent copyKind = iota + 1
	copyFenced
)

// idempotent is the rule of a request that changes nothing, or only what no later request reverts.
var idempotent = copyRule{kind: copyIdempotent}

// fencedBy is the rule of a request whose receiver recognizes an outdated copy by fence.
func fencedBy(fence string) copyRule { return copyRule{copyFenced, fence} }
