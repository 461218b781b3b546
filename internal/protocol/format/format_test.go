package format

import "testing"

func TestPeerWithoutVersionNeedsActiveVersion3(t *testing.T) {
	for activeVersion := range uint32(LatestVersion + 1) {
		if err := CheckPeer(2, 0, activeVersion); (err == nil) != (activeVersion == 3) {
			t.Errorf("CheckPeer(2, 0, %d) = %v, expected success only at version 3", activeVersion, err)
		}
		if err := CheckPeer(2, LatestVersion, activeVersion); err != nil {
			t.Errorf("CheckPeer(2, %d, %d) = %v, expected success", LatestVersion, activeVersion, err)
		}
	}
}
