package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestExportToDescriptorKeepsEarlierContentOfItsFile(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	for _, descriptorPath := range []string{"/dev/stdout", "/dev/fd/3", "/proc/self/fd/3"} {
		path := c.writeInputFile("all.jsonl", "earlier\n")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		c.requireSuccess(err)
		defer file.Close()
		command := exec.CommandContext(c.ctx, testbinary.GetPath(t), "export", descriptorPath, "--cluster", c.Directory)
		if command.ExtraFiles = []*os.File{file}; descriptorPath == "/dev/stdout" {
			command.Stdout = file
		}
		c.requireSuccess(command.Run())
		content, err := os.ReadFile(path)
		c.requireSuccess(err)
		require.Equal(t, "earlier\n"+`{"key":"alice","value":"1"}`+"\n", string(content), descriptorPath)
	}
}

func TestExportToAnyNameOfStandardOutputWritesOnlyRows(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	link := filepath.Join(t.TempDir(), "link")
	c.requireSuccess(os.Symlink("/dev/stdout", link))
	for _, name := range []string{"/proc/self/fd/1", link} {
		file, err := os.Create(filepath.Join(t.TempDir(), "all.jsonl"))
		c.requireSuccess(err)
		defer file.Close()
		_, err = file.WriteString("earlier\n")
		c.requireSuccess(err)
		command := exec.CommandContext(c.ctx, testbinary.GetPath(t), "export", name, "--cluster", c.Directory)
		command.Stdout = file
		c.requireSuccess(command.Run())
		content, err := os.ReadFile(file.Name())
		c.requireSuccess(err)
		require.Equal(t, "earlier\n"+`{"key":"alice","value":"1"}`+"\n", string(content), name)
	}
}

func TestExportToRedirectedFileKeepsFormatOfItsName(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	file, err := os.Create(filepath.Join(t.TempDir(), "all.csv"))
	c.requireSuccess(err)
	defer file.Close()
	command := exec.CommandContext(c.ctx, testbinary.GetPath(t), "export", file.Name(), "--cluster", c.Directory)
	command.Stdout = file
	c.requireSuccess(command.Run())
	content, err := os.ReadFile(file.Name())
	c.requireSuccess(err)
	require.Equal(t, "key,value,encoding\nalice,1,\n", string(content))
}

func TestExportToLinkToDescriptorKeepsEarlierContent(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	path := c.writeInputFile("all.jsonl", "earlier\n")
	link := path + ".link"
	c.requireSuccess(os.Symlink("/dev/fd/3", link))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	c.requireSuccess(err)
	defer file.Close()
	command := exec.CommandContext(c.ctx, testbinary.GetPath(t), "export", link, "--cluster", c.Directory)
	command.ExtraFiles = []*os.File{file}
	c.requireSuccess(command.Run())
	content, err := os.ReadFile(path)
	c.requireSuccess(err)
	require.Equal(t, "earlier\n"+`{"key":"alice","value":"1"}`+"\n", string(content))
}

func TestExportToDescriptorInLinkedDirectoryKeepsEarlierContent(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "1"})
	link := filepath.Join(t.TempDir(), "descriptors")
	c.requireSuccess(os.Symlink("/dev/fd", link))
	for _, name := range []string{link + "/3", "/dev/fd//3", "/proc/thread-self/fd/3"} {
		path := c.writeInputFile("all.jsonl", "earlier\n")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		c.requireSuccess(err)
		defer file.Close()
		command := exec.CommandContext(c.ctx, testbinary.GetPath(t), "export", name, "--cluster", c.Directory)
		command.ExtraFiles = []*os.File{file}
		c.requireSuccess(command.Run())
		content, err := os.ReadFile(path)
		c.requireSuccess(err)
		require.Equal(t, "earlier\n"+`{"key":"alice","value":"1"}`+"\n", string(content), name)
	}
}
