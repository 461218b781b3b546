package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/nodeenv"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// restartFromFileCopies starts nodes 2 and 3 on images, as copies of their files.
func restartFromFileCopies(s *sim.Script, images []*sim.DiskImage) {
	for index, image := range images {
		image.Evidence.IsCopy = true
		s.GetMachine(uint64(index + 2)).RestartFrom(image)
	}
}

func TestCopiesOfOnlyVotersDoNotServeWithoutThirdNode(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		demoteFirstNode(s)
		images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		s.PutValue(sim.FirstKey, "acknowledged")
		originals := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		restartFromFileCopies(s, images)
		s.RequireLossReported(sim.FirstKey)
		detail := s.GetReplicaStatus(1, 2).Detail
		s.Require(strings.Contains(detail, "node confirm-copy"), "the replica reports %q, expected it to name the command", detail)
		s.GetMachine(2).RestartFrom(originals[0])
		s.GetMachine(3).RestartFrom(originals[1])
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestConfirmationDoesNotOverrideEvidenceOfPeer(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), divergenceSeedCount, func(s *sim.Script) {
		images := []*sim.DiskImage{s.CopyDisk(2), s.CopyDisk(3)}
		s.PutValue(sim.FirstKey, "acknowledged")
		s.SleepFor(2 * time.Second)
		restartFromFileCopies(s, images)
		s.RequireLossReported(sim.FirstKey)
		status := s.RestartIsolated(s.GetMachine(2), 1, func(image *sim.DiskImage) { image.Evidence = nodeenv.DiskEvidence{IsConfirmed: true} })
		s.Require(status.Log.GetMarked(), "the confirmed replica is unmarked, expected it to keep the mark that node 1 has caused")
		s.AcceptReportedLoss()
	})
}
