package disk

import (
	"github.com/gofrs/flock"
	"golang.org/x/sys/windows"
)

var fullErrors = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL}

var tooManyErrors = []error{windows.ERROR_TOO_MANY_OPEN_FILES}

// folderLocks returns none: Windows lets nobody delete the file "lock" while a node has it open.
func folderLocks(string) []*flock.Flock { return nil }

// syncFolder does nothing: Windows cannot sync a folder, and NTFS journals changes of names.
func syncFolder(string) error { return nil }
