package disk

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
)

func TestNewFilesAndFoldersAreClosedToOtherUsers(t *testing.T) {
	root := filepath.Join(t.TempDir(), "node")
	d, err := OS(root)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	file, err := d.Create("key")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, path := range []string{root, d.path("key")} {
		security, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
		if err != nil {
			t.Fatal(err)
		}
		for _, others := range []string{";WD)", ";BU)", ";AU)"} { // everyone, users, and those who are logged on
			if strings.Contains(security.String(), others) {
				t.Errorf("%s has %v", path, security)
			}
		}
	}
}

func TestWriteProtectedVolumeRefusesWrites(t *testing.T) {
	if !RefusesWrites(&fs.PathError{Op: "open", Path: "key", Err: windows.ERROR_WRITE_PROTECT}) {
		t.Fatal("its files would not be opened for reading")
	}
}
