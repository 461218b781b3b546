package api

import (
	"fmt"
	"regexp"
	"strings"
)

// RecoveryRemedyPattern matches the result of FormatRecoveryRemedy in a ReplicaStatus.Detail.
var RecoveryRemedyPattern = regexp.MustCompile(`: if [^:]+ will never return, run "handoffdb partition recover --lost-nodes [0-9,]+"`)

// FormatRecoveryRemedy returns the clause that suggests a recovery without lostIDs. isNamed is set if the preceding text names them all.
func FormatRecoveryRemedy(lostIDs []uint64, isNamed bool) string {
	subject, list := "they", fmt.Sprint(lostIDs)
	if !isNamed {
		subject = "nodes " + list
	}
	return fmt.Sprintf(": if %s will never return, run \"handoffdb partition recover --lost-nodes %s\"", subject, strings.ReplaceAll(strings.Trim(list, "[]"), " ", ","))
}
