package splitkeys

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestGenerateReturnsAscendingKeys(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 16, 36, 37, 1296, 30000} {
		keys, err := Generate(partitionCount)
		if err != nil || len(keys) != partitionCount-1 {
			t.Fatalf("Generate(%d) = %d keys, %v", partitionCount, len(keys), err)
		}
		if sorted, err := Sort(keys); err != nil || !slices.Equal(sorted, keys) {
			t.Errorf("Generate(%d) is not strictly ascending: %v", partitionCount, err)
		}
	}
	for _, partitionCount := range []int{-1, 0, MaxPartitionCount + 1} {
		if _, err := Generate(partitionCount); err == nil {
			t.Errorf("Generate(%d) succeeded, expected an error", partitionCount)
		}
	}
}

func TestGenerateSpreadsText(t *testing.T) {
	expected := []string{"9", "i", "r"}
	if actual, _ := Generate(4); !slices.Equal(actual, expected) {
		t.Errorf("Generate(4) = %q, expected %q", actual, expected)
	}
}

func TestSortRejectsInvalidKeys(t *testing.T) {
	for _, keys := range [][]string{{"a", ""}, {"b", "a", "b"}, {string(make([]byte, 5000))}} {
		if _, err := Sort(keys); err == nil {
			t.Errorf("Sort(%.20q) succeeded, expected an error", keys)
		}
	}
}

func TestFileHoldsAnyBytes(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "keys"), []string{"plain", "line\r\nbreak", "\x00\xff", `"quoted"`}
	if err := WriteFile(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadFile(path); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("ReadFile = %q, %v, expected %q", actual, err, expected)
	}
}

func TestReadFileAcceptsBOMAndCRLF(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "keys"), []string{"a b", "c"}
	if err := os.WriteFile(path, []byte("\uFEFFa b\r\n\r\n\uFEFF\"c\"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadFile(path); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("ReadFile = %q, %v, expected %q", actual, err, expected)
	}
}

func TestReadFileRejectsInvisibleCharacters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	for _, content := range []string{"a\nb \n", "a\n   \n", "a\n \"b\"\n", "a\nb\rc\r", "a\n# comment\n", "a\nb\uFEFFc\n", "a\nb\u200B\n"} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if keys, err := ReadFile(path); err == nil || !strings.Contains(err.Error(), "keys:2: ") {
			t.Errorf("ReadFile of %q = %q, %v, expected an error for line 2", content, keys, err)
		}
	}
}

func TestCommentsAndOtherQuotesAreAmbiguous(t *testing.T) {
	for line, expected := range map[string]bool{
		"a # c": true, "// c": true, "; c": true, "-- c": true, "a -- c": true, "“a”": true, "'a'": true, "„a“": true,
		"a#1": false, "//a": false, "a--b": false, ";a": false, "a b": false, "o'neil": false, `"a # c"`: false,
	} {
		if problem := describeAmbiguity(line); (problem != "") != expected {
			t.Errorf("describeAmbiguity(%q) = %q, expected ambiguous = %t", line, problem, expected)
		}
	}
}
