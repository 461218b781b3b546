package sim

// expectKnownIssue requires a failure that the README lists under "Known issues".
func (s *script) expectKnownIssue(isShown bool, actual any) {
	s.require(isShown, "the result is %v, expected the known issue; once it is fixed, require the right result, and remove it from the README", actual)
}
