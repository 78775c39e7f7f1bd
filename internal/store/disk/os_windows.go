package disk

import (
	"syscall"

	"github.com/gofrs/flock"
	"golang.org/x/sys/windows"
)

var fullErrors = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL}

// readOnlyErrors has EROFS, which Windows never returns, for the simulated disks.
var readOnlyErrors = []error{windows.ERROR_WRITE_PROTECT, syscall.EROFS}

var tooManyErrors = []error{windows.ERROR_TOO_MANY_OPEN_FILES}

// folderLocks returns none: Windows lets nobody delete the file "lock" while a node has it open.
func folderLocks(string) []*flock.Flock { return nil }

// syncFolder does nothing: Windows cannot sync a folder, and NTFS journals changes of names.
func syncFolder(string) error { return nil }

func descriptorLimit() uint64 { return 1 << 24 }
