package datadir

import "testing"

func TestOpenAcceptsParentWithoutSync(t *testing.T) {
	path := t.TempDir()
	t.Chdir(path)
	// A sync fails with EINVAL in procfs, as in squashfs and erofs.
	for _, alias := range []string{path, "/proc/self/cwd"} {
		directory, err := Open(alias, "wallet", 2)
		if err != nil {
			t.Fatal(err)
		}
		directory.Close()
	}
}
