// Package indexset is a set with constant-time insertion and removal and, unlike
// a map, a deterministic iteration order. It is not safe for concurrent use.
package indexset

// Link is embedded in a member, which can then be in one set at a time.
type Link struct {
	// position is the member's index plus one, or 0 outside a set.
	position int
}

func (l *Link) getLink() *Link { return l }

// IsLinked reports whether the member is in a set.
func (l *Link) IsLinked() bool { return l.position != 0 }

// GetIndex returns the index in Set.Members of a member that is in a set.
func (l *Link) GetIndex() int { return l.position - 1 }

// Set holds pointers to structs that embed Link. The zero value is empty.
type Set[T interface{ getLink() *Link }] struct {
	members []T
}

// Add inserts member unless it is present.
func (s *Set[T]) Add(member T) {
	if link := member.getLink(); link.position == 0 {
		s.members = append(s.members, member)
		link.position = len(s.members)
	}
}

// Remove deletes member if it is present, and moves the last member to its index.
func (s *Set[T]) Remove(member T) {
	position := member.getLink().position
	if position == 0 {
		return
	}
	lastIndex := len(s.members) - 1
	last := s.members[lastIndex]
	s.members[position-1], last.getLink().position = last, position
	member.getLink().position = 0
	clear(s.members[lastIndex:])
	s.members = s.members[:lastIndex]
}

// Len returns the number of members.
func (s *Set[T]) Len() int { return len(s.members) }

// Members returns the members. The slice is valid until the set changes.
func (s *Set[T]) Members() []T { return s.members }
